//! Answers to clients that combine several reads of the chain and the pool.

use slotfin_chain::{
    ChainProgress, ChainView, HistoryError, PaymentStatus as ChainStatus, SyncStage,
};
use slotfin_mempool::PoolView;
use slotfin_storage::PaymentLocation;
use slotfin_types::{
    PaymentId,
    api::{HeightRange, PaymentResponse, PaymentStatus, Retirement, SyncProgress},
};

/// The status of the payment `id`. It may read the disk.
pub fn read_payment(
    chain: &ChainView,
    pool: &PoolView,
    id: &PaymentId,
) -> Result<PaymentResponse, HistoryError> {
    // A payment leaves the pool after the chain shows it, so this order cannot miss it in both.
    let is_in_pool = pool.contains_payment(id);
    let status = match chain.find_payment(id)? {
        ChainStatus::Included(PaymentLocation {
            payment,
            outcome,
            slot,
            height,
            block_root,
            ..
        }) => {
            let response = PaymentResponse::with_block(*id, outcome, slot, height, block_root);
            return Ok(response.with_entry(&payment, outcome));
        }
        ChainStatus::Expired => PaymentStatus::Expired,
        ChainStatus::Undecided if !is_in_pool => PaymentStatus::Unknown,
        ChainStatus::Undecided | ChainStatus::InUnfinalizedBlock => PaymentStatus::Pending,
    };
    Ok(PaymentResponse::without_block(*id, status))
}

/// [`read_payment`] from memory alone; `None` if `id` may be terminal.
pub fn find_undecided_payment(
    chain: &ChainView,
    pool: &PoolView,
    id: &PaymentId,
) -> Option<PaymentResponse> {
    let status =
        if pool.contains_payment(id) { PaymentStatus::Pending } else { PaymentStatus::Unknown };
    chain.is_undecided(id).then(|| PaymentResponse::without_block(*id, status))
}

/// What the chain is downloading; `None` if it lacks nothing.
pub fn get_sync_progress(chain: &ChainView) -> Option<SyncProgress> {
    describe_progress(chain, chain.get_progress())
}

/// [`get_sync_progress`] for a given `progress` of `chain`.
pub fn describe_progress(chain: &ChainView, progress: ChainProgress) -> Option<SyncProgress> {
    let (mut completed_count, mut total_count) = (progress.completed_count, progress.total_count);
    let missing_count = progress.missing_block_count + progress.missing_header_count;
    let stage = match progress.sync {
        SyncStage::Headers => "headers",
        SyncStage::Blocks => "blocks",
        SyncStage::Snapshot => "snapshot",
        SyncStage::Idle if missing_count == 0 => return None,
        SyncStage::Idle => {
            total_count = chain.get_tip().height.0;
            completed_count = total_count.saturating_sub(missing_count);
            "backfill"
        }
    };
    let ranges = chain.get_reader().get_missing_ranges();
    let missing_heights = (ranges.iter())
        .skip(ranges.len().saturating_sub(SyncProgress::MAX_MISSING_RANGES))
        .map(|range| HeightRange { first: range.first, last: range.last })
        .collect();
    Some(SyncProgress { stage: stage.to_owned(), completed_count, total_count, missing_heights })
}

/// What a removed node has yet to hand over (R20); `None` for any other node.
pub fn get_retirement(chain: &ChainView, pool: &PoolView) -> Option<Retirement> {
    let mut retirement = pool.get_retirement()?;
    retirement.may_stop &= chain.is_history_handed_over();
    Some(retirement)
}
