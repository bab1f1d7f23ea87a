//! Compares the versions of the chain, the node and its peers.

use slotfin_network::PeerRelease;
use slotfin_types::{ApprovedChange, NodeIndex, api::VersionStatus};

use super::BackendContext;
use crate::PROGRAM_VERSION;

pub(super) fn describe_versions(
    context: &BackendContext,
    pending: Option<&ApprovedChange>,
    mut releases: Vec<(NodeIndex, PeerRelease)>,
) -> VersionStatus {
    let own_version = context.chain.max_protocol_version;
    let mut status = VersionStatus {
        program_version: PROGRAM_VERSION.into(),
        protocol_version: context.sets.get_latest().get_protocol_version(),
        pending_protocol_version: pending
            .and_then(|pending| pending.signed.change.get_activated_version()),
        max_protocol_version: own_version,
        ..VersionStatus::default()
    };
    releases.sort_unstable_by_key(|(node, _)| *node);
    for (node, release) in releases {
        match release {
            PeerRelease::Incompatible => status.incompatible_nodes.push(node),
            PeerRelease::Compatible { max_version, .. } if max_version < own_version => {
                status.older_nodes.push(node)
            }
            PeerRelease::Compatible { max_version, .. } if max_version > own_version => {
                status.newer_nodes.push(node)
            }
            PeerRelease::Compatible { .. } => {}
        }
    }
    status
}
