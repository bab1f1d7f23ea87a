//! Counts open connections. At a limit, a new connection replaces the one that has waited longest
//! for its client, so stalled connections cannot exclude working ones.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use slotfin_types::api::ErrorCode;
use tokio::sync::Semaphore;

use crate::{ApiConfig, ApiError, ApiResult, memory::MemoryLimits, socket::Activity};

/// A connection that has waited less than this for its client is never evicted.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
const SCAN_PERIOD: Duration = Duration::from_millis(100);
/// Evicted connections that are not closed yet. They exceed the limits.
const MAX_CLOSING_COUNT: usize = 32;

/// A limit with the configuration key that sets it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Limit {
    count: u32,
    key: &'static str,
}

struct Client {
    connection_count: u32,
    /// The client's unused body bytes.
    body_quota: Arc<Semaphore>,
}

#[derive(Default)]
struct Entries {
    connections: HashMap<u64, (IpAddr, Arc<Activity>)>,
    clients: HashMap<IpAddr, Client>,
    last_id: u64,
    closing_count: usize,
    /// The stalled connections at `scan_time`, in the order of their stalls' start.
    stalled: VecDeque<(Instant, IpAddr, u64)>,
    scan_time: Option<Instant>,
}

impl Entries {
    fn remove_connection(&mut self, id: u64) -> Option<Arc<Activity>> {
        let (address, activity) = self.connections.remove(&id)?;
        let client = self.clients.get_mut(&address)?;
        client.connection_count -= 1;
        if client.connection_count == 0 {
            self.clients.remove(&address);
        }
        Some(activity)
    }

    fn scan_connections(&mut self) {
        let now = Instant::now();
        if self.scan_time.is_some_and(|time| now < time + SCAN_PERIOD) {
            return;
        }
        let stalls = (self.connections.iter()).filter_map(|(id, (client, activity))| {
            Some((activity.get_stall_start()?, *client, *id))
        });
        self.stalled = stalls.filter(|(start, ..)| *start + MIN_STALL_DURATION <= now).collect();
        self.stalled.make_contiguous().sort_unstable();
        self.scan_time = Some(now);
    }

    /// Evicts a stalled connection of `owner`, or of any client. `None` if there is none.
    fn evict_connection(&mut self, owner: Option<IpAddr>) -> Option<()> {
        self.scan_connections();
        while self.closing_count < MAX_CLOSING_COUNT {
            let index = (self.stalled.iter())
                .position(|(_, client, _)| owner.is_none_or(|owner| owner == *client))?;
            let (start, _, id) = self.stalled.remove(index)?;
            if self
                .connections
                .get(&id)
                .is_some_and(|entry| entry.1.get_stall_start() == Some(start))
            {
                self.remove_connection(id)?.evicted.notify_one();
                self.closing_count += 1;
                return Some(());
            }
        }
        None
    }
}

/// Counts as one connection of `client` until it is dropped or evicted.
pub(crate) struct ConnectionPermit {
    pub(crate) client: IpAddr,
    pub(crate) activity: Arc<Activity>,
    pub(crate) body_quota: Arc<Semaphore>,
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
    client_body_bytes: usize,
    entries: Arc<Mutex<Entries>>,
}

impl ConnectionTable {
    /// One client gets at most three quarters of the memory for connections and for bodies.
    pub(crate) fn new(config: &ApiConfig) -> Self {
        let MemoryLimits { connection_count, body_bytes, .. } =
            MemoryLimits::new(config.memory_bytes);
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
            client_body_bytes: body_bytes / 4 * 3,
            entries: Arc::default(),
        }
    }

    pub(crate) fn admit_connection(&self, client: IpAddr) -> ApiResult<ConnectionPermit> {
        let entries = &mut *self.entries.lock();
        let client_count = entries.clients.get(&client).map_or(0, |entry| entry.connection_count);
        let refuse = |message| ApiError::new(ErrorCode::Overloaded, message);
        if client_count >= self.client_limit.count {
            let Limit { count, key } = self.client_limit;
            (entries.evict_connection(Some(client)))
                .ok_or_else(|| refuse(format!("client {client} has reached {key} ({count})")))?;
        } else if entries.connections.len() >= self.total_limit.count as usize {
            let Limit { count, key } = self.total_limit;
            entries
                .evict_connection(None)
                .ok_or_else(|| refuse(format!("{key} ({count}) is reached")))?;
        }
        let entry = entries.clients.entry(client).or_insert_with(|| Client {
            connection_count: 0,
            body_quota: Arc::new(Semaphore::new(self.client_body_bytes)),
        });
        entry.connection_count += 1;
        entries.last_id += 1;
        let (id, activity, body_quota) =
            (entries.last_id, Arc::<Activity>::default(), entry.body_quota.clone());
        entries.connections.insert(id, (client, activity.clone()));
        Ok(ConnectionPermit { client, activity, body_quota, id, entries: self.entries.clone() })
    }

    pub(crate) fn get_connection_count(&self) -> u32 {
        self.entries.lock().connections.len() as u32
    }

    #[cfg(test)]
    pub(crate) fn get_client_count(&self) -> usize {
        self.entries.lock().clients.len()
    }
}
