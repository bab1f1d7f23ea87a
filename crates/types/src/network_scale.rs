//! The sizes at which a network changes how it sends its messages.

use crate::{Membership, Timing};

/// The size of a network in one epoch, and every choice of a protocol path that depends on it.
///
/// Payments and broadcasts reach every *member*, but only *hosts*, the members with validators,
/// vote and prove. Removed nodes never count. Peers must agree on the thresholds of
/// [`Self::is_direct`], [`Self::has_distributors`], [`Self::has_vote_collectors`],
/// [`Self::needs_redundant_jobs`] and [`Self::is_large`], so no release may change those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkScale {
    member_count: usize,
    host_count: usize,
    forced_size: Option<usize>,
    is_large: bool,
}

impl NetworkScale {
    /// The limit of [`Self::is_direct`].
    pub const MAX_DIRECT_MEMBERS: usize = 32;
    /// The number of nodes that may pull one partial, beside subscribers. The others get it as
    /// subscribers of those.
    pub const MAX_PULLS_PER_PARTIAL: usize = 32;
    /// The limit of [`Self::is_sampled`].
    pub const MAX_UNSAMPLED_MEMBERS: usize = 128;
    const MAX_DIRECT_PEERS: usize = 20;
    const MAX_DIRECT_FALLBACK_PEERS: usize = 64;
    const DISTRIBUTOR_COUNT: usize = 64;
    const REDUNDANCY_HOST_COUNT: usize = 128;
    /// An exchange among all hosts that takes longer is slower than a second hop.
    const MAX_DIRECT_EXCHANGE_MS: u64 = 32;

    /// The scale of `membership`, or that of `forced_size` hosts if it has fewer.
    pub(crate) fn new(membership: &Membership, timing: Timing, forced_size: Option<usize>) -> Self {
        let host_count = membership.count_hosts().max(forced_size.unwrap_or(0));
        Self {
            member_count: membership.member_count(),
            host_count,
            forced_size,
            is_large: timing.exchange_ms(host_count) > Self::MAX_DIRECT_EXCHANGE_MS,
        }
    }

    /// The argument of [`crate::ChainSpec::force_network_size`].
    pub fn get_forced_size(self) -> Option<usize> {
        self.forced_size
    }

    /// The number of members, or the forced size if that is larger.
    pub fn get_size(self) -> usize {
        self.member_count.max(self.forced_size.unwrap_or(0))
    }

    /// The number of members that `peer_count` stand for. It differs only under a forced size.
    fn scale_peer_count(self, peer_count: usize) -> usize {
        peer_count * self.get_size() / self.member_count.max(1)
    }

    /// Whether sending a proof to each of `peer_count` peers is faster than a second hop.
    pub fn has_direct_fanout(self, peer_count: usize) -> bool {
        self.scale_peer_count(peer_count) <= Self::MAX_DIRECT_PEERS
    }

    /// Whether fallback partials for `peer_count` peers avoid relays: the nodes that made the tree
    /// fail may be among them, and little time is left for a repair.
    pub fn has_direct_fallback(self, peer_count: usize) -> bool {
        self.scale_peer_count(peer_count) <= Self::MAX_DIRECT_FALLBACK_PEERS
    }

    /// Whether the origin of a partial answers the pull of every member.
    pub fn serves_all_pulls(self) -> bool {
        self.get_size() <= Self::MAX_PULLS_PER_PARTIAL
    }

    /// Whether a node sends each batch, confirmation and report directly to every member. A larger
    /// network has relays, and a schedule of reports.
    pub fn is_direct(self) -> bool {
        self.get_size() <= Self::MAX_DIRECT_MEMBERS
    }

    /// Whether some members fetch the batches of a proposal from members other than its proposer.
    pub fn has_distributors(self) -> bool {
        self.get_size() > Self::DISTRIBUTOR_COUNT
    }

    /// The number of members that ask a proposer for its missing batches, and serve all others.
    pub fn count_distributors(self) -> usize {
        (Self::DISTRIBUTOR_COUNT * self.member_count).div_ceil(self.get_size().max(1))
    }

    /// Whether collectors concatenate the raw votes of a fallback.
    pub fn has_vote_collectors(self) -> bool {
        self.host_count > Self::MAX_DIRECT_FALLBACK_PEERS + 1
    }

    /// Whether a survey of a sample stands for the quorum that holds a batch. Confirmations of all
    /// members cost a node up to 10 packets a second from and to each of them.
    pub fn is_sampled(self) -> bool {
        self.get_size() > Self::MAX_UNSAMPLED_MEMBERS
    }

    /// Whether a job needs a second prover. A smaller network probes all peers often, so it
    /// replaces a dead prover within a round.
    pub fn needs_redundant_jobs(self) -> bool {
        self.host_count >= Self::REDUNDANCY_HOST_COUNT
    }

    /// Whether the CPU time of redundant control messages is too small to delay a round.
    pub fn allows_redundant_messages(self) -> bool {
        self.host_count <= Self::REDUNDANCY_HOST_COUNT
    }

    /// Whether pre-votes and lock reports travel in digests, and probes are rare: above 131 hosts.
    pub fn is_large(self) -> bool {
        self.is_large
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChainSpec, Genesis, NodeIndex};

    fn create_spec(node_count: usize, host_count: u32) -> ChainSpec {
        let validators = (0..host_count).map(|index| (NodeIndex(index), 1));
        ChainSpec::new(Genesis::without_keys(node_count, validators)).unwrap()
    }

    fn list_paths(scale: NetworkScale) -> [bool; 10] {
        let peer_count = scale.member_count - 1;
        [
            !scale.has_direct_fanout(peer_count),
            !scale.serves_all_pulls(),
            !scale.is_direct(),
            scale.has_distributors(),
            !scale.has_direct_fallback(peer_count),
            scale.has_vote_collectors(),
            scale.needs_redundant_jobs(),
            scale.is_sampled(),
            !scale.allows_redundant_messages(),
            scale.is_large(),
        ]
    }

    #[test]
    fn each_path_starts_at_the_size_of_the_first_release() {
        let first_sizes = [22, 33, 33, 65, 66, 66, 128, 129, 129, 132];
        for size in 1..=140 {
            let scale = create_spec(size, size as u32).scale;
            assert_eq!(list_paths(scale), first_sizes.map(|first| size >= first), "size {size}");
        }
        assert_eq!(create_spec(140, 140).scale.count_distributors(), 64);
    }

    #[test]
    fn members_without_validators_count_for_payments_but_not_for_rounds() {
        let scale = create_spec(140, 60).scale;
        assert!(scale.is_sampled() && scale.has_distributors());
        assert!(!scale.is_large() && !scale.has_vote_collectors() && !scale.needs_redundant_jobs());
    }

    #[test]
    fn a_forced_size_selects_the_paths_of_that_size_and_never_those_of_a_smaller_network() {
        let spec = create_spec(7, 7).force_network_size(Some(140));
        assert_eq!(list_paths(spec.scale), [true; 10]);
        assert_eq!(spec.scale.count_distributors(), 4);
        let joined_scale = spec.add_joining_nodes(&create_spec(9, 9).set).scale;
        assert_eq!((list_paths(joined_scale), joined_scale.member_count), ([true; 10], 9));
        assert_eq!(list_paths(create_spec(140, 140).force_network_size(Some(7)).scale), [true; 10]);
    }

    #[test]
    fn removed_nodes_do_not_count() {
        let mut spec = create_spec(140, 7);
        spec.set.nodes[7..].fill(None);
        spec.set_membership(Membership::new(&spec.set));
        assert_eq!(list_paths(spec.scale), [false; 10]);
    }
}
