//! The limit of R11. Overload costs bytes, but bytes that cannot arrive within the slot only delay
//! the next vote round, which then falls back too. This module decides what is dropped instead.

use slotfin_types::{PartialCertificate, RAW_VOTE_BYTES, Timing};

use super::Schedule;
use crate::context::Context;

/// Up to this many validators, raw votes can always replace a tree.
pub(crate) const MAX_RAW_FALLBACK_VOTES: usize = 8_192;
/// The rate of a slow link, 200 Mbit/s.
pub(super) const SLOW_LINK_BYTES_PER_MS: usize = 25_000;

pub(super) fn has_raw_fallback(context: &Context) -> bool {
    context.spec.membership.validator_count() <= MAX_RAW_FALLBACK_VOTES
}

/// Whether this is a confirm round that is too large for raw votes, and starts too late for its
/// tree. The next vote round then finalizes the block.
pub(super) fn is_round_shed(context: &Context, schedule: &Schedule) -> bool {
    let plan = schedule.plan();
    schedule.round().is_confirm()
        && !has_raw_fallback(context)
        && !plan.positions.is_empty()
        && (plan.is_shed
            || context.now + plan.get_last_job_end_ms() as u64
                > schedule.get_job_deadline(context, false))
}

/// Whether `partial` consists of raw confirm votes whose slot has ended.
pub(super) fn is_expired(context: &Context, partial: &PartialCertificate) -> bool {
    partial.vote.target.round.is_confirm()
        && partial.get_depth().is_none()
        && context.spec.clock.get_slot(context.now) > partial.vote.get_slot()
}

/// Whether to drop `partial`, whose broadcast would bring this node's upload in the round to
/// `upload_bytes`. It assumes that all but `claimed_count` votes still travel in the same form.
pub(super) fn is_partial_shed(
    context: &Context,
    schedule: &Schedule,
    partial: &PartialCertificate,
    claimed_count: usize,
    upload_bytes: usize,
) -> bool {
    let is_planned = partial.get_depth() >= schedule.plan().get_certificate_depth();
    let validator_count = context.spec.membership.validator_count();
    let vote_bytes = (partial.get_wire_bytes() / partial.signers.len()).min(RAW_VOTE_BYTES);
    let download_bytes = (validator_count - claimed_count) * vote_bytes;
    let slot_end = schedule.get_slot_end(context);
    if schedule.round().is_confirm() {
        let transfer_ms = (download_bytes.max(upload_bytes) / SLOW_LINK_BYTES_PER_MS) as u64;
        let is_late = context.now + transfer_ms > slot_end + Timing::MAX_CONFIRM_OVERRUN_MS;
        is_late && (!is_planned || partial.get_depth().is_none()) || is_expired(context, partial)
    } else {
        let transfer_ms = (download_bytes / context.config.get_link_bytes_per_ms()) as u64;
        !is_planned && !has_raw_fallback(context) && context.now + transfer_ms > slot_end
    }
}
