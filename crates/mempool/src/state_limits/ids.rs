//! `max_unexpired_ids`. An id stays in the state until its expiry, so a payment is charged its
//! lifetime in slots. A steady charge of `x` in each slot occupies `x` ids, and reads as a recent
//! usage of up to `2x`.

use slotfin_types::MAX_EXPIRY_SLOTS;

use super::usage::{RecentUsage, SenderHash};
use super::{Occupancy, Origin};
use crate::Overload;

/// Senders are not limited below this fraction of the limit.
const UNLIMITED_DIVISOR: u64 = 4;

/// The longer the lifetime, the less of the reserve a payment may use; the longest may use none.
pub(super) fn has_capacity_for(ids: Occupancy, lifetime_slots: u64) -> bool {
    ids.get_free_count() > ids.get_reserve() * lifetime_slots / MAX_EXPIRY_SLOTS
}

pub(super) fn check_submission(
    ids: Occupancy,
    usage: &RecentUsage,
    origin: Origin,
    sender: SenderHash,
    lifetime_slots: u64,
) -> Result<(), Overload> {
    // Half of what peers confirm, because they count a batch later than its origin does.
    let is_within_share =
        || usage.get_origin_usage(origin.owner) < origin.apply_share(ids.limit / 2);
    if !has_capacity_for(ids, lifetime_slots) || (ids.is_nearly_full() && !is_within_share()) {
        Err(Overload::Ids(ids.limit))
    } else if ids.count > ids.limit / UNLIMITED_DIVISOR
        && usage.get_sender_usage(sender) >= ids.get_free_count()
    {
        Err(Overload::SenderIds(ids.limit))
    } else {
        Ok(())
    }
}

pub(super) fn admits_batch(
    ids: Occupancy,
    usage: &RecentUsage,
    origin: Origin,
    lifetime_slots: u64,
) -> bool {
    has_capacity_for(ids, lifetime_slots)
        && (!ids.is_nearly_full()
            || usage.get_origin_usage(origin.owner) < origin.apply_share(ids.limit))
}
