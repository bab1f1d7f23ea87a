//! Bounds the payments between their submission and their answer, in total and for each client, so
//! that slow verification, a stalled disk or missing receipts cause refusals and not growth.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use crate::ClientId;

const MAX_QUEUED_PAYMENTS: usize = 65_536;
const MAX_CLIENT_PAYMENTS: usize = MAX_QUEUED_PAYMENTS / 2;

#[derive(Default)]
pub(super) struct QueueQuota {
    total_count: usize,
    client_counts: HashMap<ClientId, usize>,
}

impl QueueQuota {
    /// Returns whether the quota had capacity.
    pub fn acquire_payments(&mut self, client: ClientId, payment_count: usize) -> bool {
        let client_count = self.client_counts.get(&client).unwrap_or(&0) + payment_count;
        let total_count = self.total_count + payment_count;
        let has_capacity =
            client_count <= MAX_CLIENT_PAYMENTS && total_count <= MAX_QUEUED_PAYMENTS;
        if has_capacity {
            self.total_count = total_count;
            self.client_counts.insert(client, client_count);
        }
        has_capacity
    }

    pub fn release_payments(&mut self, client: ClientId, payment_count: usize) {
        self.total_count -= payment_count;
        if let Entry::Occupied(mut entry) = self.client_counts.entry(client) {
            *entry.get_mut() -= payment_count;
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
        let mut quota = QueueQuota::default();
        assert!(quota.acquire_payments(ClientId(1), MAX_CLIENT_PAYMENTS));
        assert!(!quota.acquire_payments(ClientId(1), 1));
        assert!(quota.acquire_payments(ClientId(2), MAX_CLIENT_PAYMENTS));
        assert!(!quota.acquire_payments(ClientId(3), 1));
        (1..3).for_each(|client| quota.release_payments(ClientId(client), MAX_CLIENT_PAYMENTS));
        assert!(quota.client_counts.is_empty());
        assert!(quota.acquire_payments(ClientId(1), 1));
    }
}
