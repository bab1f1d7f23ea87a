//! The `data_loss` flag (L4), which marks a node whose disk is known to lack synced data.

use serde::{Deserialize, Serialize};
use ssz_derive::{Decode, Encode};
use utoipa::ToSchema;

/// Why a node has the `data_loss` flag.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[ssz(enum_behaviour = "tag")]
pub enum DataLoss {
    /// The data directory was empty.
    Empty,
    /// The watermarks, the lock or the finalized tip were unreadable.
    Corrupt,
    /// A file has another inode or birth time than the recorded one.
    Replaced,
    /// An operator restored a backup, or marked the directory as restored.
    Restored,
}
