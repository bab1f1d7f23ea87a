//! The `[chain]` table of the node configuration.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};
use slotfin_types::{Height, MAX_EXPIRY_SLOTS, ProtocolVersion};

/// Local settings of snapshots and history. Nodes of one network may differ in them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainConfig {
    /// A snapshot is written after this many finalized blocks. The default is at least 512, and
    /// grows with the state, so that snapshots write no more bytes than blocks do.
    pub snapshot_interval_blocks: Option<NonZeroU64>,
    /// A snapshot is also written after this many finalized payments. The default is 1,000,000 to
    /// 16,000,000, and grows with the state, so that snapshots write 40 bytes for each payment.
    pub snapshot_interval_payments: Option<NonZeroU64>,
    /// Deletes finalized blocks that are more than this many below the tip, which bounds disk use.
    /// It is off because the node can then serve neither their receipts and statuses nor a peer's
    /// backfill. Turn it on only where other nodes keep the history. See `journal/chain-sync.md`.
    pub retained_blocks: Option<u64>,
    /// The archives, as URLs or directories, from which the driver reads missing blocks. With
    /// any, only blocks that one of them has served are pruned.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archive_urls: Vec<String>,
    /// The number of payments that one payment stands for in a download. It is not a configuration
    /// key: only a simulator that samples payments sets it, to one value on all nodes.
    #[serde(skip)]
    pub payment_scale: NonZeroU32,
    /// The highest version that the node supports. It is not a configuration key: only tests lower
    /// it, to imitate an earlier release.
    #[serde(skip)]
    pub max_protocol_version: ProtocolVersion,
}

impl ChainConfig {
    /// `retained_blocks`, or the higher number that every node keeps.
    pub fn get_retained_count(&self) -> Option<u64> {
        self.retained_blocks.map(|count| count.max(MAX_EXPIRY_SLOTS))
    }

    /// The lowest height that `retained_blocks` keeps below a tip at `tip_height`.
    pub fn get_first_retained_height(&self, tip_height: Height) -> Option<Height> {
        self.get_retained_count().map(|count| tip_height - count)
    }
}

impl Default for ChainConfig {
    fn default() -> Self {
        Self {
            snapshot_interval_blocks: None,
            snapshot_interval_payments: None,
            retained_blocks: None,
            archive_urls: Vec::new(),
            payment_scale: NonZeroU32::MIN,
            max_protocol_version: ProtocolVersion::LATEST,
        }
    }
}
