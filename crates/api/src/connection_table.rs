//! Counts open connections. At a limit, a new connection replaces one that waits for its client, or else
//! a working one of a larger client. The client with the most loses one first.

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
/// A client with this fraction of all connections replaces only those of other large clients.
const LARGE_CLIENT_DIVISOR: u32 = 8;

/// A limit with the configuration key that sets it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Limit {
    count: u32,
    key: &'static str,
}

struct Entry {
    client: IpAddr,
    activity: Arc<Activity>,
    admission_time: Instant,
}

/// A connection at the time of a scan. Candidates are evicted in their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// The connections of `client`.
    count: Reverse<u32>,
    /// When it became evictable as stalled, or else when its latest request began.
    time: Instant,
    client: IpAddr,
    id: u64,
}

#[derive(Default)]
struct Entries {
    connections: HashMap<u64, Entry>,
    client_counts: HashMap<IpAddr, u32>,
    last_id: u64,
    closing_count: usize,
    stalled: VecDeque<Candidate>,
    /// Without those of proxies, whose users share them and have their own limits.
    working: VecDeque<Candidate>,
    /// Half of the connections belong to clients with at least this many.
    median_count: u32,
    scan_time: Option<Instant>,
}

impl Entries {
    fn remove_connection(&mut self, id: u64) -> Option<Arc<Activity>> {
        let Entry { client, activity, .. } = self.connections.remove(&id)?;
        let count = self.client_counts.get_mut(&client)?;
        *count -= 1;
        if *count == 0 {
            self.client_counts.remove(&client);
        }
        Some(activity)
    }

    fn get_client_count(&self, client: IpAddr) -> u32 {
        self.client_counts.get(&client).copied().unwrap_or(0)
    }

    fn scan_connections(&mut self) {
        let now = Instant::now();
        if self.scan_time.is_some_and(|time| now < time + SCAN_PERIOD) {
            return;
        }
        let (mut stalled, mut working, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, &Entry { client, ref activity, admission_time }) in &self.connections {
            let count = self.get_client_count(client);
            counts.push(count);
            let create_candidate = |time| Candidate { count: Reverse(count), time, client, id };
            if let Some(time) = activity.get_eviction_time().filter(|time| *time <= now) {
                stalled.push(create_candidate(time));
            } else if !activity.is_proxy {
                let request_time = activity.progress.lock().read_stall_start;
                working.push(create_candidate(request_time.unwrap_or(admission_time)));
            }
        }
        stalled.sort_unstable();
        working.sort_unstable();
        counts.sort_unstable();
        (self.stalled, self.working) = (stalled.into(), working.into());
        self.median_count = counts.get(counts.len() / 2).copied().unwrap_or(0);
        self.scan_time = Some(now);
    }

    fn evict_connection(&mut self, id: u64) -> Option<()> {
        self.remove_connection(id)?.eviction_signal.notify_one();
        self.closing_count += 1;
        Some(())
    }

    /// Evicts a stalled connection that passes `is_eligible`, if any.
    fn evict_stalled(&mut self, is_eligible: impl Fn(&Candidate) -> bool) -> Option<()> {
        while self.closing_count < MAX_CLOSING_COUNT {
            let index = self.stalled.iter().position(&is_eligible)?;
            let Candidate { time, id, .. } = self.stalled.remove(index)?;
            let entry = self.connections.get(&id);
            if entry.is_some_and(|entry| entry.activity.get_eviction_time() == Some(time)) {
                return self.evict_connection(id);
            }
        }
        None
    }

    /// Evicts the oldest request of the largest client but `newcomer`, if it has `min_count` connections.
    fn evict_working(&mut self, newcomer: IpAddr, min_count: u32) -> Option<()> {
        while self.closing_count < MAX_CLOSING_COUNT {
            let index = (self.working.iter())
                .take_while(|candidate| candidate.count.0 >= min_count)
                .position(|&Candidate { client, .. }| {
                    client != newcomer && self.get_client_count(client) >= min_count
                })?;
            let id = self.working.remove(index)?.id;
            if self.evict_connection(id).is_some() {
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

    /// `is_private` marks a connection to `api.listen` beside a public listener.
    pub(crate) fn admit_connection(
        &self,
        client: IpAddr,
        is_proxy: bool,
        is_private: bool,
    ) -> ApiResult<ConnectionPermit> {
        let entries = &mut *self.entries.lock();
        let client_count = entries.get_client_count(client);
        let refuse = |message| ApiError::new(ErrorCode::Overloaded, message);
        if !is_proxy && client_count >= self.client_limit.count {
            let Limit { count, key } = self.client_limit;
            entries.scan_connections();
            (entries.evict_stalled(|candidate| candidate.client == client))
                .ok_or_else(|| refuse(format!("client {client} has reached {key} ({count})")))?;
        } else if entries.connections.len() >= self.total_limit.count as usize {
            let Limit { count, key } = self.total_limit;
            let large_count = count / LARGE_CLIENT_DIVISOR;
            entries.scan_connections();
            // A flood's own connections are too new to be stalled, so it would replace all idle ones.
            let min_stalled_count = match client_count {
                _ if is_proxy => 0,
                _ if client_count >= large_count => large_count,
                _ => client_count.min(entries.median_count),
            };
            // Two clients that differ by one connection would evict each other without end.
            let min_working_count = match client_count {
                _ if is_private && client_count < large_count => 1,
                _ if is_proxy => client_count.min(large_count) + 2,
                _ => client_count + 2,
            };
            (entries.evict_stalled(|candidate| candidate.count.0 >= min_stalled_count))
                .or_else(|| entries.evict_working(client, min_working_count))
                .ok_or_else(|| refuse(format!("{key} ({count}) is reached")))?;
        }
        *entries.client_counts.entry(client).or_default() += 1;
        entries.last_id += 1;
        let (id, activity) = (entries.last_id, Arc::new(Activity::new(is_proxy)));
        let entry = Entry { client, activity: activity.clone(), admission_time: Instant::now() };
        entries.connections.insert(id, entry);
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
