//! The requesting side of the protocol: gets headers, bodies and snapshots from peers that may be
//! silent, lack the data or lie. Nothing here decides what to download.

mod bodies;
mod body;
mod headers;
mod peers;
mod state;
mod state_attempt;
mod transfer;

pub(crate) use bodies::{BodyDownloads, BodyPurpose, BodyWindow};
pub(crate) use body::BodyStatus;
pub(crate) use headers::{HeaderChain, check_header_limits};
pub(crate) use peers::PeerTable;
pub(crate) use state::StateDownload;
