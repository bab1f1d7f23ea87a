//! The limit of R11. Overload costs bytes, but bytes that cannot arrive within the slot only delay
//! the next vote round, which then falls back too. This module decides what is dropped instead.

use slotfin_types::{PartialCertificate, RAW_VOTE_BYTES, UnixMs};

use super::RoundState;
use crate::context::Context;

/// Up to this many validators, raw votes can always replace a tree.
pub(crate) const MAX_RAW_FALLBACK_VOTES: usize = 8_192;
/// The rate of a slow link, 200 Mbit/s.
pub(super) const SLOW_LINK_BYTES_PER_MS: usize = 25_000;
/// How long after the slot's end a slow link may carry confirm partials: less than a leaf job.
const MAX_CONFIRM_OVERRUN_MS: u64 = 400;

impl RoundState {
    fn get_slot_end(&self, context: &Context) -> UnixMs {
        context.spec.clock.get_slot_start(self.round.to_slot() + 1)
    }

    /// Whether this is a confirm round that is too large for raw votes, and starts too late for
    /// its tree. The next vote round then finalizes the block.
    pub(super) fn is_round_shed(&self, context: &Context) -> bool {
        let plan = &self.plan;
        self.round.is_confirm()
            && context.spec.membership.validator_count() > MAX_RAW_FALLBACK_VOTES
            && plan.certificate_positions.last().is_some_and(|index| {
                context.now + plan.positions[*index].end_ms as u64
                    > self.get_job_deadline(context, false)
            })
    }

    /// Whether `partial` consists of raw confirm votes whose slot has ended.
    pub(super) fn is_expired(&self, context: &Context, partial: &PartialCertificate) -> bool {
        self.round.is_confirm()
            && partial.get_depth().is_none()
            && context.now >= self.get_slot_end(context)
    }

    /// Whether to drop `partial`, whose broadcast would bring this node's upload in the round to
    /// `upload_bytes`. It assumes that all votes which are still missing travel in the same form.
    pub(super) fn is_partial_shed(
        &self,
        context: &Context,
        partial: &PartialCertificate,
        upload_bytes: usize,
    ) -> bool {
        let is_planned = partial.get_depth() >= self.plan.get_certificate_depth();
        let validator_count = context.spec.membership.validator_count();
        let missing_count =
            validator_count - self.tally.count_claimed_signers(&partial.vote.target);
        let vote_bytes = (partial.get_wire_bytes() / partial.signers.len()).min(RAW_VOTE_BYTES);
        let download_bytes = missing_count * vote_bytes;
        if self.round.is_confirm() {
            let transfer_ms = (download_bytes.max(upload_bytes) / SLOW_LINK_BYTES_PER_MS) as u64;
            let is_late =
                context.now + transfer_ms > self.get_slot_end(context) + MAX_CONFIRM_OVERRUN_MS;
            is_late && (!is_planned || partial.get_depth().is_none())
                || self.is_expired(context, partial)
        } else {
            let transfer_ms = (download_bytes / context.config.get_link_bytes_per_ms()) as u64;
            !is_planned
                && validator_count > MAX_RAW_FALLBACK_VOTES
                && context.now + transfer_ms > self.get_slot_end(context)
        }
    }
}
