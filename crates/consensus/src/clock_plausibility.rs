//! Whether the local clock agrees with those of a quorum (R9). No step assumes that a path is
//! symmetric.
//!
//! Safety does not depend on it. It keeps a wrong clock from opening a slot far ahead, in which case
//! the node could sign nothing before that slot after its next start.

use slotfin_types::{MAX_CLOCK_SKEW_MS, Membership, Stake, UnixMs};

/// The largest difference of two clocks that are each within `MAX_CLOCK_SKEW_MS` of the true time.
pub const MAX_CLOCK_LEAD_MS: u64 = 2 * MAX_CLOCK_SKEW_MS;

/// The bounds of a node's clock minus the local clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct OffsetRange {
    /// The offset if the answer took the whole round trip.
    pub min_ms: i64,
    /// The offset if the probe took the whole round trip.
    pub max_ms: i64,
}

impl OffsetRange {
    /// The peer read `peer_clock` between the local times `sent_at` and `received_at`.
    pub fn from_exchange(sent_at: UnixMs, peer_clock: UnixMs, received_at: UnixMs) -> Self {
        let peer_clock = i64::try_from(peer_clock).unwrap_or(i64::MAX);
        let [min_ms, max_ms] =
            [received_at, sent_at].map(|time| peer_clock.saturating_sub_unsigned(time));
        Self { min_ms, max_ms }
    }
}

/// Whether the local clock may be within [`MAX_CLOCK_LEAD_MS`] of a quorum, in each direction.
/// `samples` has one item for each connected node, this one included. `None` without a quorum.
pub fn check_clock_plausibility(
    membership: &Membership,
    samples: &[(OffsetRange, Stake)],
) -> Option<bool> {
    let is_quorum = |predicate: fn(&OffsetRange) -> bool| {
        let matching_samples = samples.iter().filter(|(range, _)| predicate(range));
        membership.is_quorum(matching_samples.map(|(_, stake)| *stake).sum())
    };
    is_quorum(|_| true).then(|| {
        is_quorum(|range| range.max_ms >= -MAX_CLOCK_LEAD_MS.cast_signed())
            && is_quorum(|range| range.min_ms <= MAX_CLOCK_LEAD_MS.cast_signed())
    })
}
