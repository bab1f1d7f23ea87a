//! What the routes for followers share with the chain and the follower.

/// The header of `GET /v1/finality` that has the node's clock.
pub const TIME_HEADER: &str = "slotfin-time-ms";

/// The purpose of a follower's request, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncClass {
    /// One of the last few blocks.
    Recent,
    /// The headers, states and blocks without which a follower is stale.
    CatchUp,
    /// A block that a current follower has skipped.
    Backfill,
}
