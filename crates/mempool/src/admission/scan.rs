//! Updates admission from the finalized state, as part of a [`crate::task::StateScan`].

use slotfin_ledger::{ExecutedBlock, PAYMENTS_PER_LOCK, PreparedPayment, StateReader, StateSize};
use slotfin_types::{BlockHeader, Height, Slot};

use super::AdmissionControl;
use super::allowance::{AllowanceUsage, Allowances, Money, SavedAllowanceUsage};
use crate::units::StateItem;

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
    /// Those with a reservation. The task keeps the ones that exist.
    items: Vec<StateItem>,
    size: StateSize,
    expired_counts: Vec<(Slot, u64)>,
    money: Money,
}

impl AdmissionScan {
    /// Returns the height of the state that was read. Removes those of the finalized `blocks` that
    /// it has applied to the allowances.
    pub fn read_state(&mut self, reader: &StateReader, blocks: &mut Vec<ExecutedBlock>) -> Height {
        let reserved_items = std::mem::take(&mut self.items);
        let items = reserved_items.chunks(PAYMENTS_PER_LOCK).flat_map(|chunk| {
            let state = reader.lock_state();
            Vec::from_iter(chunk.iter().copied().filter(|item| item.exists_in(&state)))
        });
        self.items = items.collect();
        let state = reader.lock_state();
        let (old_account_count, read_height) = (self.size.account_count, state.get_header().height);
        self.size = state.compute_size();
        self.expired_counts.extend(state.iter_expiry_counts().scan(0, |sum, (slot, count)| {
            *sum += count;
            Some((slot, *sum))
        }));
        let issuer_balance = self.money.issuer.map_or(0, |issuer| state.get_balance(&issuer));
        let total_balance = (state.get_supply() - issuer_balance).max(1);
        let is_first_scan = std::mem::replace(&mut self.money.total_balance, total_balance) == 0;
        if !is_first_scan {
            let min_index = self.size.account_count.saturating_sub(MAX_UNCHARGED_ACCOUNTS);
            let new_accounts = state.iter_account_keys(old_account_count.max(min_index));
            self.usage.uncharged_accounts.extend(new_accounts);
        }
        drop(state);
        for item in &reserved_items {
            if let StateItem::Account(key) = item {
                self.usage.uncharged_accounts.remove(key);
            }
        }
        // Otherwise the next scan gets the further blocks.
        if read_height == self.header.height {
            let blocks = std::mem::take(blocks);
            self.usage.charge_blocks(self.allowances, self.money, &blocks, reader);
            self.usage.follow_payments(self.allowances, self.money, &blocks, reader);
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
            items: self.reservations.keys().copied().collect(),
            size: self.state_size,
            expired_counts: Vec::new(),
            money: Money {
                total_balance: self.total_balance,
                issuer: self.spec.set.parameters.issuer,
            },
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
        (self.state_size, self.total_balance) = (scan.size, scan.money.total_balance);
        (self.expired_counts, self.allowance_usage) = (scan.expired_counts, Some(scan.usage));
        self.usage.start_period();
        scan.items.iter().for_each(|item| _ = self.reservations.remove(item));
        let is_current = |start_height: &Height| height < *start_height + RESERVATION_BLOCKS;
        if !self.reservations.values().all(is_current) {
            for copy in proposable_payments.filter(|copy| copy.id.get_expiry_slot() > slot) {
                if let Some(item) = StateItem::from_entry(&copy.payment)
                    && let Some(start_height) = self.reservations.get_mut(&item)
                {
                    *start_height = height;
                }
            }
            self.reservations.retain(|_, start_height| is_current(start_height));
        }
        self.reserved_count =
            self.reservations.keys().map(|item| u64::from(item.count_accounts())).sum();
        self.reservations.shrink_to(4 * self.reservations.len());
        for creation in std::mem::take(&mut self.uncharged_creations) {
            self.charge_allowance(creation);
        }
        scan.unsaved_usage
    }
}
