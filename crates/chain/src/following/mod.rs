//! Sync between an upstream and a follower, which has no session and no identity. The upstream
//! answers outside its chain's thread and outside its peers' queues. `docs/followers.md` has the rules.

mod feed;
mod frame;
mod report;
mod request;
mod server;

pub(crate) use feed::FinalityFeed;
pub use frame::{MAX_FRAME_BYTES, count_unpadded_bytes};
pub use report::{FinalityReport, Relevance, ReportError, VerifiedFinality, decode_candidate};
pub use request::SyncRequest;
pub use server::SyncServer;
