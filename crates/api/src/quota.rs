//! Memory that clients share. When it is full, the client that holds the most gives way.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    sync::{Arc, mpsc},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Clients are ranked by their memory in this unit, so that most leases change no rank.
pub(crate) const RANK_UNIT_BYTES: usize = 32 << 10;

/// The releases that each new lease processes, unless it needs their memory.
const RELEASES_PER_LEASE: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub(crate) total_bytes: usize,
    pub(crate) client_bytes: usize,
}

impl Capacity {
    /// One client gets three quarters of `total_bytes` at most.
    pub(crate) fn new(total_bytes: usize) -> Self {
        Self { total_bytes, client_bytes: total_bytes / 4 * 3 }
    }
}

#[derive(Clone, Copy)]
struct Allocation {
    client: IpAddr,
    byte_count: usize,
    /// `None` unless it can be evicted.
    sequence: Option<u64>,
}

#[derive(Default)]
struct ClientUsage {
    byte_count: usize,
    /// The size and the eviction signal of each lease that has one, by sequence number.
    evictable_leases: BTreeMap<u64, (usize, Arc<Notify>)>,
}

struct Usage {
    /// A block ends thousands of leases on all workers at once, so a release takes no lock.
    releases: mpsc::Receiver<Allocation>,
    total_bytes: usize,
    clients: HashMap<IpAddr, ClientUsage>,
    /// The clients with at least one unit.
    clients_by_units: BTreeSet<(usize, IpAddr)>,
    last_sequence: u64,
}

impl Usage {
    fn add_bytes(&mut self, client: IpAddr, difference: isize) {
        self.total_bytes = self.total_bytes.strict_add_signed(difference);
        let byte_count = &mut self.clients.entry(client).or_default().byte_count;
        let old_units = *byte_count / RANK_UNIT_BYTES;
        *byte_count = byte_count.strict_add_signed(difference);
        let new_units = *byte_count / RANK_UNIT_BYTES;
        if *byte_count == 0 {
            self.clients.remove(&client);
        }
        if new_units != old_units {
            self.clients_by_units.remove(&(old_units, client));
            self.clients_by_units.extend((new_units > 0).then_some((new_units, client)));
        }
    }

    fn get_client_bytes(&self, client: IpAddr) -> usize {
        self.clients.get(&client).map_or(0, |held| held.byte_count)
    }

    /// Processes the oldest release; `None` if there is none.
    fn process_release(&mut self) -> Option<()> {
        let Allocation { client, byte_count, sequence } = self.releases.try_recv().ok()?;
        let mut remove_lease =
            |sequence| self.clients.get_mut(&client)?.evictable_leases.remove(&sequence);
        if sequence.is_none_or(|sequence| remove_lease(sequence).is_some()) {
            self.add_bytes(client, -byte_count.cast_signed());
        }
        Some(())
    }

    /// Evicts the oldest lease of the largest client, if that client holds more than `min_bytes`.
    fn evict_lease(&mut self, min_bytes: usize) -> Option<()> {
        let largest = self.clients_by_units.last();
        let &(_, client) = largest.filter(|(units, _)| units * RANK_UNIT_BYTES > min_bytes)?;
        let (_, (byte_count, signal)) =
            self.clients.get_mut(&client)?.evictable_leases.pop_first()?;
        self.add_bytes(client, -byte_count.cast_signed());
        signal.notify_one();
        Some(())
    }
}

struct Shared {
    usage: Mutex<Usage>,
    release_sender: mpsc::Sender<Allocation>,
}

pub(crate) struct FairQuota(Arc<Shared>);

impl Default for FairQuota {
    fn default() -> Self {
        let ((release_sender, releases), (clients, clients_by_units)) =
            (mpsc::channel(), Default::default());
        let usage = Usage { releases, total_bytes: 0, clients, clients_by_units, last_sequence: 0 };
        Self(Arc::new(Shared { usage: usage.into(), release_sender }))
    }
}

impl FairQuota {
    /// Leases `byte_count` of `capacity`. With an `eviction_signal`, the holder must free the memory
    /// once that is notified.
    pub(crate) fn acquire_lease(
        &self,
        client: IpAddr,
        byte_count: usize,
        capacity: Capacity,
        eviction_signal: Option<&Arc<Notify>>,
    ) -> Option<Lease> {
        let mut usage = self.0.usage.lock();
        (0..RELEASES_PER_LEASE).try_for_each(|_| usage.process_release());
        while usage.get_client_bytes(client) + byte_count > capacity.client_bytes {
            usage.process_release()?;
        }
        while usage.total_bytes + byte_count > capacity.total_bytes {
            let client_bytes = usage.get_client_bytes(client) + byte_count;
            usage.process_release().or_else(|| usage.evict_lease(client_bytes))?;
        }
        usage.add_bytes(client, byte_count.cast_signed());
        let sequence = eviction_signal.map(|signal| {
            usage.last_sequence += 1;
            let sequence = usage.last_sequence;
            let leases = &mut usage.clients.entry(client).or_default().evictable_leases;
            leases.insert(sequence, (byte_count, signal.clone()));
            sequence
        });
        Some(Lease {
            quota: self.0.clone(),
            allocation: Allocation { client, byte_count, sequence },
        })
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        let mut usage = self.0.usage.lock();
        while usage.process_release().is_some() {
            parking_lot::MutexGuard::bump(&mut usage);
        }
        usage.total_bytes
    }
}

/// Counts toward its quota until it is dropped or evicted.
pub(crate) struct Lease {
    quota: Arc<Shared>,
    allocation: Allocation,
}

impl Lease {
    /// Makes the lease last until it is dropped. `None` if it is already evicted.
    pub(crate) fn disable_eviction(&mut self) -> Option<()> {
        if let Some(sequence) = self.allocation.sequence {
            let mut usage = self.quota.usage.lock();
            usage.clients.get_mut(&self.allocation.client)?.evictable_leases.remove(&sequence)?;
            self.allocation.sequence = None;
        }
        Some(())
    }

    pub(crate) fn is_evicted(&self) -> bool {
        let (Allocation { client, sequence, .. }, usage) =
            (self.allocation, self.quota.usage.lock());
        let held = usage.clients.get(&client);
        sequence.is_some_and(|sequence| {
            held.is_none_or(|held| !held.evictable_leases.contains_key(&sequence))
        })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.quota.release_sender.send(self.allocation).expect("the quota holds the receiver");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_quota_converges_to_equal_shares_and_is_empty_afterwards() {
        let (quota, signal, mut leases) = (FairQuota::default(), Arc::default(), Vec::new());
        for (host, expected_count) in [(1, 90), (2, 60), (3, 40), (1, 0)] {
            let acquire = || {
                quota.acquire_lease(
                    [10, 0, 0, host].into(),
                    RANK_UNIT_BYTES,
                    Capacity::new(120 * RANK_UNIT_BYTES),
                    Some(&signal),
                )
            };
            let new_leases: Vec<_> = std::iter::from_fn(acquire).collect();
            assert_eq!(new_leases.len(), expected_count);
            leases.extend(new_leases);
        }
        assert!(leases[49].is_evicted() && !leases[50].is_evicted());
        assert_eq!(leases.iter().filter(|lease| !lease.is_evicted()).count(), 120);
        drop(leases);
        assert_eq!(quota.get_used_bytes(), 0);
        let usage = quota.0.usage.lock();
        assert!(usage.clients.is_empty() && usage.clients_by_units.is_empty());
    }
}
