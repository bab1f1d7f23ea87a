//! Bounds the payments between their submission and their acknowledgement, in total and for each
//! client, so that slow verification or a stalled disk causes refusals and not growth.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use slotfin_mempool::ClientId;

const MAX_QUEUED_PAYMENTS: usize = 65_536;
pub(super) const MAX_CLIENT_PAYMENTS: usize = MAX_QUEUED_PAYMENTS / 2;

#[derive(Default)]
struct QueuedCounts {
    total_count: usize,
    client_counts: HashMap<ClientId, usize>,
}

#[derive(Clone, Default)]
pub(super) struct QueueQuota(Arc<Mutex<QueuedCounts>>);

/// Returns its share of the quota when dropped.
pub(super) struct QueuePermit {
    quota: QueueQuota,
    client: ClientId,
    payment_count: usize,
}

impl QueueQuota {
    pub fn acquire_permit(&self, client: ClientId, payment_count: usize) -> Option<QueuePermit> {
        let mut counts = self.0.lock();
        let client_count = counts.client_counts.get(&client).unwrap_or(&0) + payment_count;
        let total_count = counts.total_count + payment_count;
        (client_count <= MAX_CLIENT_PAYMENTS && total_count <= MAX_QUEUED_PAYMENTS).then(|| {
            counts.total_count = total_count;
            counts.client_counts.insert(client, client_count);
            QueuePermit { quota: self.clone(), client, payment_count }
        })
    }
}

impl QueuePermit {
    /// The payments of all clients that are awaiting their answer.
    pub fn get_total_count(&self) -> usize {
        self.quota.0.lock().total_count
    }
}

impl Drop for QueuePermit {
    fn drop(&mut self) {
        let mut counts = self.quota.0.lock();
        counts.total_count -= self.payment_count;
        if let Entry::Occupied(mut entry) = counts.client_counts.entry(self.client) {
            *entry.get_mut() -= self.payment_count;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_cannot_use_the_whole_quota() {
        let quota = QueueQuota::default();
        let first_permit = quota.acquire_permit(ClientId(1), MAX_CLIENT_PAYMENTS).unwrap();
        assert!(quota.acquire_permit(ClientId(1), 1).is_none());
        let second_permit = quota.acquire_permit(ClientId(2), MAX_CLIENT_PAYMENTS).unwrap();
        assert!(quota.acquire_permit(ClientId(3), 1).is_none());
        drop((first_permit, second_permit));
        assert!(quota.0.lock().client_counts.is_empty());
        assert!(quota.acquire_permit(ClientId(1), 1).is_some());
    }
}
