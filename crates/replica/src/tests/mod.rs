//! Each part of the replica by itself.

mod certificate_server;
mod certificate_sync;
mod control_plane;
mod evidence;
mod failure_detector;
pub(crate) mod fixtures;
mod lock_tracker;
mod pre_vote_exchange;
mod proposal_store;
mod rules;
