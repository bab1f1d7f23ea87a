//! Updates admission from the finalized state, as part of a [`crate::task::StateScan`].

use slotfin_ledger::{ExecutedBlock, PAYMENTS_PER_LOCK, PreparedPayment, StateReader, StateSize};
use slotfin_types::{AccountKey, BlockHeader, Height, Slot};

use super::AdmissionControl;
use super::allowance::{AllowanceUsage, Allowances, SavedAllowanceUsage};

/// Bounds the memory for the accounts that a sync has added, whose blocks the pool never sees.
const MAX_UNCHARGED_ACCOUNTS: u64 = 1 << 18;
/// A reservation whose payment was declined or lost ends after this many finalized blocks.
const RESERVATION_BLOCKS: u64 = 8;

/// The values of [`AdmissionControl`] that a task brings up to date.
pub(crate) struct AdmissionScan {
    /// The latest finalized block that the chain had announced at the start.
    header: BlockHeader,
    usage: AllowanceUsage,
    unsaved_usage: Option<SavedAllowanceUsage>,
    allowances: Allowances,
    /// The recipients with a reservation. The task keeps those that have an account.
    recipients: Vec<AccountKey>,
    size: StateSize,
    expired_counts: Vec<(Slot, u64)>,
    /// The sum of all balances, which never changes. 0 if it is not known.
    total_balance: u64,
}

impl AdmissionScan {
    /// Returns the height of the state that was read. Removes those of the finalized `blocks` that
    /// it has applied to the allowances.
    pub fn read_state(&mut self, reader: &StateReader, blocks: &mut Vec<ExecutedBlock>) -> Height {
        let reserved_recipients = std::mem::take(&mut self.recipients);
        let recipients = reserved_recipients.chunks(PAYMENTS_PER_LOCK).flat_map(|chunk| {
            let state = reader.lock_state();
            Vec::from_iter(chunk.iter().copied().filter(|key| state.has_account(key)))
        });
        self.recipients = recipients.collect();
        let state = reader.lock_state();
        let (old_account_count, read_height) = (self.size.account_count, state.get_header().height);
        self.size = state.compute_size();
        self.expired_counts.extend(state.iter_expiry_counts().scan(0, |sum, (slot, count)| {
            *sum += count;
            Some((slot, *sum))
        }));
        if self.total_balance == 0 {
            self.total_balance = state.get_supply();
        } else {
            let min_index = self.size.account_count.saturating_sub(MAX_UNCHARGED_ACCOUNTS);
            let new_accounts = state.iter_account_keys(old_account_count.max(min_index));
            self.usage.uncharged_accounts.extend(new_accounts);
        }
        drop(state);
        reserved_recipients.iter().for_each(|key| _ = self.usage.uncharged_accounts.remove(key));
        // Otherwise the next scan gets the further blocks.
        if read_height == self.header.height {
            let blocks = std::mem::take(blocks);
            self.usage.charge_blocks(self.allowances, self.total_balance, &blocks, reader);
            self.usage.follow_payments(self.allowances, self.total_balance, &blocks, reader);
        }
        self.usage.decay_usage(self.header.slot);
        self.unsaved_usage = self.usage.take_unsaved_usage(self.header.slot);
        read_height
    }
}

impl AdmissionControl {
    /// Starts a scan after the finalized block of `header`, unless one is running.
    pub fn start_scan(&mut self, header: BlockHeader) -> Option<AdmissionScan> {
        Some(AdmissionScan {
            header,
            usage: self.allowance_usage.take()?,
            unsaved_usage: None,
            allowances: self.get_allowances(),
            recipients: self.reservations.keys().copied().collect(),
            size: self.state_size,
            expired_counts: Vec::new(),
            total_balance: self.total_balance,
        })
    }

    /// Applies `scan`. The `proposable_payments` keep their reservations. Returns the usage of the
    /// allowances if it is due to be saved.
    pub fn finish_scan<'a>(
        &mut self,
        scan: AdmissionScan,
        proposable_payments: impl Iterator<Item = &'a PreparedPayment>,
    ) -> Option<SavedAllowanceUsage> {
        let BlockHeader { height, slot, .. } = scan.header;
        (self.state_size, self.total_balance) = (scan.size, scan.total_balance);
        (self.expired_counts, self.allowance_usage) = (scan.expired_counts, Some(scan.usage));
        self.usage.start_period();
        scan.recipients.iter().for_each(|key| _ = self.reservations.remove(key));
        let is_current = |start_height: &Height| height < *start_height + RESERVATION_BLOCKS;
        if !self.reservations.values().all(is_current) {
            for copy in proposable_payments.filter(|copy| copy.id.get_expiry_slot() > slot) {
                if let Some(start_height) = self.reservations.get_mut(&copy.payment.recipient) {
                    *start_height = height;
                }
            }
            self.reservations.retain(|_, start_height| is_current(start_height));
        }
        self.reservations.shrink_to(4 * self.reservations.len());
        for creation in std::mem::take(&mut self.uncharged_creations) {
            self.charge_allowance(creation);
        }
        scan.unsaved_usage
    }
}
