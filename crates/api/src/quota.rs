//! Memory that clients share. When it is full, the client that holds the most gives way.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A lease's client and sequence number.
type LeaseKey = (IpAddr, u64);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    client_bytes: HashMap<IpAddr, usize>,
    clients_by_bytes: BTreeSet<(usize, IpAddr)>,
    evictable_leases: BTreeMap<LeaseKey, (usize, Arc<Notify>)>,
    last_sequence: u64,
}

impl Usage {
    fn get_client_bytes(&self, client: IpAddr) -> usize {
        self.client_bytes.get(&client).copied().unwrap_or(0)
    }

    fn add_bytes(&mut self, client: IpAddr, difference: isize) {
        let old_bytes = self.client_bytes.remove(&client).unwrap_or(0);
        self.clients_by_bytes.remove(&(old_bytes, client));
        self.total_bytes = self.total_bytes.strict_add_signed(difference);
        if let new_bytes @ 1.. = old_bytes.strict_add_signed(difference) {
            self.client_bytes.insert(client, new_bytes);
            self.clients_by_bytes.insert((new_bytes, client));
        }
    }

    /// Evicts the oldest lease of the largest client, if that client holds more than `min_bytes`.
    fn evict_lease(&mut self, min_bytes: usize) -> Option<()> {
        let &(_, client) = self.clients_by_bytes.last().filter(|(bytes, _)| *bytes > min_bytes)?;
        let (&key, _) = self.evictable_leases.range((client, 0)..=(client, u64::MAX)).next()?;
        let (byte_count, eviction_signal) = self.evictable_leases.remove(&key)?;
        self.add_bytes(client, -byte_count.cast_signed());
        eviction_signal.notify_one();
        Some(())
    }
}

#[derive(Default)]
pub(crate) struct FairQuota(Arc<Mutex<Usage>>);

impl FairQuota {
    /// Leases `byte_count` of `capacity_bytes`, of which one client gets three quarters at most. With
    /// an `eviction_signal`, the holder must free the memory once that is notified.
    pub(crate) fn acquire_lease(
        &self,
        client: IpAddr,
        byte_count: usize,
        capacity_bytes: usize,
        eviction_signal: Option<&Arc<Notify>>,
    ) -> Option<Lease> {
        let mut usage = self.0.lock();
        let client_bytes = usage.get_client_bytes(client) + byte_count;
        if client_bytes > capacity_bytes / 4 * 3 {
            return None;
        }
        while usage.total_bytes + byte_count > capacity_bytes {
            usage.evict_lease(client_bytes)?;
        }
        usage.add_bytes(client, byte_count.cast_signed());
        usage.last_sequence += 1;
        let key = (client, usage.last_sequence);
        if let Some(signal) = eviction_signal {
            usage.evictable_leases.insert(key, (byte_count, signal.clone()));
        }
        Some(Lease {
            usage: self.0.clone(),
            key,
            byte_count,
            is_evictable: eviction_signal.is_some(),
        })
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.0.lock().total_bytes
    }
}

/// Counts toward its quota until it is dropped or evicted.
pub(crate) struct Lease {
    usage: Arc<Mutex<Usage>>,
    key: LeaseKey,
    byte_count: usize,
    is_evictable: bool,
}

impl Lease {
    pub(crate) fn is_evicted(&self) -> bool {
        self.is_evictable && !self.usage.lock().evictable_leases.contains_key(&self.key)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        if !self.is_evictable || usage.evictable_leases.remove(&self.key).is_some() {
            usage.add_bytes(self.key.0, -self.byte_count.cast_signed());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_quota_converges_to_equal_shares_and_is_empty_afterwards() {
        let (quota, signal, mut leases) = (FairQuota::default(), Arc::default(), Vec::new());
        for (host, expected_count) in [(1, 90), (2, 60), (3, 40), (1, 0)] {
            let acquire = || quota.acquire_lease([10, 0, 0, host].into(), 1, 120, Some(&signal));
            let new_leases: Vec<_> = std::iter::from_fn(acquire).collect();
            assert_eq!(new_leases.len(), expected_count);
            leases.extend(new_leases);
        }
        assert!(leases[49].is_evicted() && !leases[50].is_evicted());
        assert_eq!(leases.iter().filter(|lease| !lease.is_evicted()).count(), 120);
        drop(leases);
        let usage = quota.0.lock();
        assert_eq!(usage.total_bytes + usage.client_bytes.len() + usage.clients_by_bytes.len(), 0);
    }
}
