//! Which protocol versions this node and its peers support, and so when a version may be activated.

use std::collections::BTreeMap;

use slotfin_types::{Block, NodeIndex, ProtocolVersion, Stake};

use crate::{ChainError, context::Context};

/// The version that the change in `block` activates.
pub(crate) fn get_activated_version(block: &Block) -> Option<ProtocolVersion> {
    block.change.as_ref()?.change.get_activated_version()
}

/// Fails if `version` is above `max_version`.
pub(crate) fn check_version(
    version: Option<ProtocolVersion>,
    max_version: ProtocolVersion,
) -> Result<(), ChainError> {
    match version.filter(|version| *version > max_version) {
        Some(version) => Err(ChainError::UnsupportedVersion { version, max_version }),
        None => Ok(()),
    }
}

pub(crate) struct VersionSupport {
    max_version: ProtocolVersion,
    /// The highest common version of the last session with each peer.
    session_versions: BTreeMap<NodeIndex, ProtocolVersion>,
}

impl VersionSupport {
    pub fn new(max_version: ProtocolVersion) -> Self {
        Self { max_version, session_versions: BTreeMap::new() }
    }

    pub fn record_session(&mut self, peer: NodeIndex, version: ProtocolVersion) {
        self.session_versions.insert(peer, version);
    }

    /// Fails if `block` activates a version that this node does not support.
    pub fn check_block(&self, block: &Block) -> Result<(), ChainError> {
        check_version(get_activated_version(block), self.max_version)
    }

    /// Whether the activation of `version` must wait (R21).
    pub fn defers_activation(&self, context: &Context, version: Option<ProtocolVersion>) -> bool {
        let Some(version) = version else { return false };
        let membership = &context.spec.membership;
        let (mut supporting, mut lacking) = (membership.get_node_stake(context.node), Stake(0));
        for peer in context.peers.iter_reachable() {
            let is_supported = self.session_versions.get(&peer) >= Some(&version);
            let stake = if is_supported { &mut supporting } else { &mut lacking };
            stake.0 += membership.get_node_stake(peer).0;
        }
        version > self.max_version || !membership.allows_activation(supporting, lacking)
    }
}
