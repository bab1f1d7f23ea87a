//! Weighs the bytes of blocks against those of a state difference that skips them.

use std::num::NonZeroU32;

use slotfin_ledger::DifferencePart;
use slotfin_types::{BlockHeader, Payment};

use crate::{context::Context, importer::BlockImporter, message::PartLayout};

/// A state difference costs two more round trips than blocks, and leaves a gap in the history until
/// backfill ends. It is used if it skips this many payments (10 MB).
pub(super) const MIN_SKIPPED_COUNT: u64 = 1 << 16;
/// A sync by blocks that a later target has overtaken is slow, so this many suffice.
pub(super) const MIN_OVERTAKEN_COUNT: u64 = MIN_SKIPPED_COUNT / 4;
/// So do the payments that the link carries in this time.
const MIN_SKIPPED_TRANSFER_MS: u64 = 250;
/// A state has the id of a payment and its changed balances, about this fraction of its bytes.
const STATE_BYTES_DIVISOR: u64 = 4;
/// The bitmap of a state has one bit for each account.
const ACCOUNTS_PER_PAYMENT: u64 = 8 * Payment::ENCODED_BYTES as u64;

/// All counts are of payments at their full number, also in a simulation with samples.
#[derive(Clone, Copy)]
pub(super) struct SyncCosts {
    pub layout: PartLayout,
    /// The rate of this node's uplink, which stands for those of its peers.
    pub mbit_s: Option<NonZeroU32>,
}

impl SyncCosts {
    pub fn count_payments<'a>(self, headers: impl IntoIterator<Item = &'a BlockHeader>) -> u64 {
        let counts = headers.into_iter().map(|header| u64::from(header.payment_count));
        self.layout.scale_count(counts.sum())
    }

    fn count_transferred_payments(self, duration_ms: u64) -> u64 {
        self.mbit_s.map_or(u64::MAX, |mbit_s| {
            125 * u64::from(mbit_s.get()) * duration_ms / Payment::ENCODED_BYTES as u64
        })
    }

    /// Whether a state pays off if it spares the download of `saved_count` payments. From
    /// `min_count` on it does on any link.
    pub fn is_state_cheaper(
        self,
        importer: &BlockImporter,
        saved_count: u64,
        min_count: u64,
    ) -> bool {
        let count_accounts =
            || DifferencePart::for_summary(&importer.take_snapshot()).base_account_count;
        saved_count >= min_count
            || (saved_count >= self.count_transferred_payments(MIN_SKIPPED_TRANSFER_MS)
                && saved_count >= u64::from(count_accounts()) / ACCOUNTS_PER_PAYMENT)
    }

    /// The payments by which a state that skips `skipped_count`, and the body of `target` after it,
    /// are less than `missing_count`.
    pub fn count_saved_payments(
        self,
        missing_count: u64,
        skipped_count: u64,
        target: &BlockHeader,
    ) -> u64 {
        missing_count
            .saturating_sub(skipped_count / STATE_BYTES_DIVISOR + self.count_payments([target]))
    }

    /// Whether the body of `target` would take its `holder_count` holders over two slots, while the next
    /// finality, and with it a state that skips the body, is probably less than a slot away.
    pub fn is_body_premature(
        self,
        context: &Context,
        target: &BlockHeader,
        holder_count: usize,
    ) -> bool {
        let upload_ms = 2 * context.get_timing().slot_ms() * holder_count.max(1) as u64;
        target.slot + 1 >= context.get_slot()
            && self.count_payments([target]) > self.count_transferred_payments(upload_ms)
    }
}
