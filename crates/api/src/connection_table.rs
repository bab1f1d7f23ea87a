//! Counts open connections. At a limit, a new connection replaces one that waits for its client, so
//! stalled connections cannot exclude working ones. The client with the most loses one first.

use std::{
    cmp::Reverse,
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slotfin_types::api::ErrorCode;

use crate::{ApiConfig, ApiError, ApiResult, activity::Activity, memory::MemoryLimits};

const SCAN_PERIOD: Duration = Duration::from_millis(100);
/// Evicted connections that are not closed yet. They exceed the limits.
const MAX_CLOSING_COUNT: usize = 32;

/// A limit with the configuration key that sets it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Limit {
    count: u32,
    key: &'static str,
}

#[derive(Default)]
struct Entries {
    connections: HashMap<u64, (IpAddr, Arc<Activity>)>,
    client_counts: HashMap<IpAddr, u32>,
    last_id: u64,
    closing_count: usize,
    /// The stalled connections at `scan_time`, by their client's connection count and then in the
    /// order in which they became evictable.
    stalled: VecDeque<(Reverse<u32>, Instant, IpAddr, u64)>,
    scan_time: Option<Instant>,
}

impl Entries {
    fn remove_connection(&mut self, id: u64) -> Option<Arc<Activity>> {
        let (address, activity) = self.connections.remove(&id)?;
        let count = self.client_counts.get_mut(&address)?;
        *count -= 1;
        if *count == 0 {
            self.client_counts.remove(&address);
        }
        Some(activity)
    }

    fn scan_connections(&mut self) {
        let now = Instant::now();
        if self.scan_time.is_some_and(|time| now < time + SCAN_PERIOD) {
            return;
        }
        let stalls = (self.connections.iter()).filter_map(|(id, (client, activity))| {
            Some((
                Reverse(*self.client_counts.get(client)?),
                activity.get_eviction_time()?,
                *client,
                *id,
            ))
        });
        self.stalled = stalls.filter(|(_, time, ..)| *time <= now).collect();
        self.stalled.make_contiguous().sort_unstable();
        self.scan_time = Some(now);
    }

    /// Evicts a stalled connection whose client and connection count pass `is_eligible`, if any.
    fn evict_connection(&mut self, is_eligible: impl Fn(IpAddr, u32) -> bool) -> Option<()> {
        self.scan_connections();
        while self.closing_count < MAX_CLOSING_COUNT {
            let index = (self.stalled.iter())
                .position(|(count, _, client, _)| is_eligible(*client, count.0))?;
            let (_, time, _, id) = self.stalled.remove(index)?;
            if self
                .connections
                .get(&id)
                .is_some_and(|entry| entry.1.get_eviction_time() == Some(time))
            {
                self.remove_connection(id)?.eviction_signal.notify_one();
                self.closing_count += 1;
                return Some(());
            }
        }
        None
    }
}

/// Counts as one connection until it is dropped or evicted.
pub(crate) struct ConnectionPermit {
    pub(crate) activity: Arc<Activity>,
    id: u64,
    entries: Arc<Mutex<Entries>>,
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut entries = self.entries.lock();
        if entries.remove_connection(self.id).is_none() {
            entries.closing_count -= 1;
        }
    }
}

pub(crate) struct ConnectionTable {
    total_limit: Limit,
    client_limit: Limit,
    entries: Arc<Mutex<Entries>>,
}

impl ConnectionTable {
    /// One client gets at most three quarters of the memory for connections.
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let MemoryLimits { connection_count, .. } = MemoryLimits::new(config);
        let choose_limit = |key, count, budget_count| {
            Limit { count, key }.min(Limit {
                count: budget_count,
                key: "the connection limit of memory.budget_mib",
            })
        };
        Self {
            total_limit: choose_limit(
                "api.max_connections",
                config.max_connections.get(),
                connection_count,
            ),
            client_limit: choose_limit(
                "api.max_connections_per_client",
                config.max_connections_per_client.get(),
                connection_count - connection_count / 4,
            ),
            entries: Arc::default(),
        }
    }

    pub(crate) fn admit_connection(
        &self,
        client: IpAddr,
        is_proxy: bool,
    ) -> ApiResult<ConnectionPermit> {
        let entries = &mut *self.entries.lock();
        let client_count = entries.client_counts.get(&client).copied().unwrap_or(0);
        let refuse = |message| ApiError::new(ErrorCode::Overloaded, message);
        if !is_proxy && client_count >= self.client_limit.count {
            let Limit { count, key } = self.client_limit;
            (entries.evict_connection(|owner, _| owner == client))
                .ok_or_else(|| refuse(format!("client {client} has reached {key} ({count})")))?;
        } else if entries.connections.len() >= self.total_limit.count as usize {
            let Limit { count, key } = self.total_limit;
            // A flood's own connections are too new to be stalled, so it would replace all idle ones.
            let is_large_client = !is_proxy && client_count >= count / 8;
            entries
                .evict_connection(|_, owner_count| !is_large_client || owner_count >= count / 8)
                .ok_or_else(|| refuse(format!("{key} ({count}) is reached")))?;
        }
        *entries.client_counts.entry(client).or_default() += 1;
        entries.last_id += 1;
        let (id, activity) = (entries.last_id, Arc::new(Activity::new(is_proxy)));
        entries.connections.insert(id, (client, activity.clone()));
        Ok(ConnectionPermit { activity, id, entries: self.entries.clone() })
    }

    /// The connections that the HTTP/1.1 requests of all proxied clients, and of one, may occupy.
    /// The rest stays free for the proxies' shared connections and for refusals.
    pub(crate) fn get_proxied_limits(&self) -> [u32; 2] {
        let count = self.total_limit.count;
        [count - count / 8, self.client_limit.count.min(count - count / 4)]
    }

    pub(crate) fn get_connection_count(&self) -> u32 {
        self.entries.lock().connections.len() as u32
    }
}
