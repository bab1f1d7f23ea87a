//! Where batches are sent.
//!
//! In a small network an origin sends each batch to every member. In a large one most batches hold
//! one payment, so origins send them to one of a few *relays*, which broadcast many in one packet.
//! A node with a slow uplink uses a relay in any network.
//! A relay is trusted with nothing: nodes that disagree about the relays only lose efficiency.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::{IteratorRandom as _, SliceRandom as _};
use rand::{Rng, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use slotfin_consensus::rank_proposers;
use slotfin_types::{
    Bitfield, BlockHeader, ChainSpec, NodeIndex, Outgoing, Packet, Payment, Regions, RelayTree,
    Slot, Uplinks, hash_parts,
};

/// The least numbers of relays in the network, and in each region.
const MIN_RELAYS: usize = 8;
const MIN_REGIONAL_RELAYS: usize = 2;
/// Limited links have this multiple of the relays, because each relay uploads several copies.
const LIMITED_RELAY_FACTOR: usize = 4;
/// A larger batch gains nothing from sharing a packet, and would multiply a relay's upload.
pub(crate) const MAX_RELAYED_PAYMENTS: usize = 64;
/// The relays change after this many slots.
pub(crate) const RELAY_TERM_SLOTS: u64 = 8;
/// A node relays on request if it ranks among this multiple of the relays, because peers may not
/// reach those before it. If every node did, one origin could make all of them broadcast.
const STANDBY_FACTOR: usize = 3;

/// Broadcasts reach this many of the next slot's proposers without a second hop. If a quarter of stake
/// does not propose, a later one does in one of 250 slots.
const DIRECT_PROPOSER_COUNT: usize = 4;

/// After losses, a broadcast has no second hop up to this many peers. A relay then sends at most 5,120
/// packets a second.
const MAX_DIRECT_COPIES: usize = 256;

/// A quorum is *bare* while over this fraction of stake is unreachable.
const MAX_ABSENT_STAKE_DIVISOR: u64 = 6;

/// Whether some members of the network of `spec` fetch a proposal's batches from other members.
pub(crate) fn has_distributors(spec: &ChainSpec) -> bool {
    spec.scale.has_distributors()
}

/// Whether the network of `spec` does without relays and sampled reports.
pub(crate) fn is_direct_network(spec: &ChainSpec) -> bool {
    spec.scale.is_direct()
}

/// Whether a sample stands for the quorum of holders in the network of `spec`.
pub(crate) fn is_sampled_network(spec: &ChainSpec) -> bool {
    spec.scale.is_sampled()
}

struct RelayTerm {
    number: u64,
    relays: Vec<NodeIndex>,
    is_on_standby: bool,
}

pub(crate) struct Routes {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    /// The members that this node can reach, without itself.
    peers: Bitfield,
    /// The stake of the other members.
    absent_stake: u64,
    regions: Regions,
    uplinks: Uplinks,
    /// Derived from the other fields on first use.
    term: Option<RelayTerm>,
    /// The ranking of a slot's proposers, derived on first use.
    ranking: Option<(Slot, Vec<NodeIndex>)>,
    /// Broadcasts avoid the second hop before this slot.
    direct_end_slot: Slot,
}

impl Routes {
    /// Assumes that all members are reachable.
    pub fn new(spec: Arc<ChainSpec>, node: NodeIndex) -> Self {
        let (peers, regions, uplinks, term, ranking, direct_end_slot) = Default::default();
        let mut routes = Self {
            spec,
            node,
            peers,
            absent_stake: 0,
            regions,
            uplinks,
            term,
            ranking,
            direct_end_slot,
        };
        routes.set_peers(0..routes.spec.membership.node_count());
        routes
    }

    /// Assumes that the new members are reachable.
    pub fn set_spec(&mut self, spec: Arc<ChainSpec>) {
        let new_members = self.spec.membership.node_count()..spec.membership.node_count();
        (self.spec, self.ranking) = (spec, None);
        self.set_peers(self.peers.clone().iter().chain(new_members));
    }

    pub fn set_peers(&mut self, peers: impl Iterator<Item = usize>) {
        let node_count = self.spec.membership.node_count();
        self.peers =
            peers.filter(|peer| *peer < node_count && *peer != self.node.to_usize()).collect();
        let membership = &self.spec.membership;
        let absent_nodes = membership.iter_nodes().filter(|node| !self.is_reachable(*node));
        self.absent_stake = absent_nodes.map(|node| membership.get_node_stake(node).0).sum();
        self.term = None;
    }

    /// Whether a quorum needs nearly all reachable members.
    pub fn is_quorum_bare(&self) -> bool {
        self.absent_stake > self.spec.membership.total_stake().0 / MAX_ABSENT_STAKE_DIVISOR
    }

    pub fn set_topology(&mut self, regions: Regions, uplinks: Uplinks) {
        (self.regions, self.uplinks, self.term) = (regions, uplinks, None);
    }

    /// Whether this node's uplink is too slow for broadcasts.
    pub fn is_slow(&self) -> bool {
        self.uplinks.is_slow(self.node)
    }

    /// A proposer may include a batch from its first copy on, so on limited links the last copy must
    /// follow within a batch period.
    pub fn get_max_batch_payments(&self) -> usize {
        if self.is_slow() {
            return MAX_RELAYED_PAYMENTS;
        }
        if !self.uplinks.are_limited() || !is_direct_network(&self.spec) {
            return usize::MAX;
        }
        let upload_bytes = Payment::ENCODED_BYTES * self.spec.membership.member_count();
        let period_ms = self.spec.clock.timing.limited_batch_period_ms() as f64;
        (period_ms / self.uplinks.predict_upload_ms(self.node, upload_bytes)).ceil() as usize
    }

    pub fn uplinks(&self) -> &Uplinks {
        &self.uplinks
    }

    pub fn peers(&self) -> &Bitfield {
        &self.peers
    }

    /// Whether `node` is this node or a reachable member.
    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        node == self.node || self.peers.contains(node.to_usize())
    }

    fn choose_peer(&self, rng: &mut impl Rng) -> Option<NodeIndex> {
        let rank = rng.random_range(0..self.peers.len().max(1));
        self.peers.find_nth(rank).map(|peer| NodeIndex(peer as u32))
    }

    /// The nodes to ask for the missing batches of the proposal with `header`, in order. Only its
    /// proposer certainly holds them, but in a large network it cannot serve all. Members that the
    /// block's root selects are its *distributors*: they ask the proposer, and the others ask them.
    pub fn list_block_sources(&self, header: &BlockHeader) -> Vec<NodeIndex> {
        let root = header.compute_root();
        let mut rng = ChaCha8Rng::from_seed(hash_parts(&[&root.0, &self.node.0.to_le_bytes()]).0);
        let proposer = Some(header.proposer).filter(|proposer| *proposer != self.node);
        if has_distributors(&self.spec) {
            let members = self.spec.set.iter_members().map(|(node, _)| node);
            let mut distributors = members.choose_multiple(
                &mut ChaCha8Rng::from_seed(root.0),
                self.spec.scale.count_distributors(),
            );
            if !distributors.contains(&self.node) {
                distributors.shuffle(&mut rng);
                distributors.retain(|node| self.is_reachable(*node) && Some(*node) != proposer);
                distributors.sort_by_key(|node| {
                    (self.uplinks.is_slow(*node), !self.regions.is_same_region(self.node, *node))
                });
                return distributors.into_iter().take(2).chain(proposer).collect();
            }
        }
        proposer.into_iter().chain((0..2).filter_map(|_| self.choose_peer(&mut rng))).collect()
    }

    /// The first reachable nodes of each region, in a public order that is weighted by stake.
    fn list_relays(&self, term_number: u64, factor: usize) -> Vec<NodeIndex> {
        let seed =
            hash_parts(&[b"slotfin/relays", &self.spec.chain_id.0, &term_number.to_le_bytes()]);
        let (mut rng, membership) = (ChaCha8Rng::from_seed(seed.0), &self.spec.membership);
        let mut groups = BTreeMap::<u8, Vec<_>>::new();
        for node in membership.iter_nodes() {
            let (delay, stake) = (-rng.random::<f64>().ln(), membership.get_node_stake(node).0);
            if stake > 0 && self.is_reachable(node) {
                let rank = (self.uplinks.is_slow(node), (delay / stake as f64).to_bits());
                groups.entry(self.regions.get_region(node)).or_default().push((rank, node));
            }
        }
        let factor = factor * if self.uplinks.are_limited() { LIMITED_RELAY_FACTOR } else { 1 };
        let count = MIN_RELAYS.div_ceil(groups.len().max(1)).max(MIN_REGIONAL_RELAYS) * factor;
        Vec::from_iter(groups.into_values().flat_map(|mut group| {
            group.sort_unstable();
            group.into_iter().take(count).map(|(_, node)| node)
        }))
    }

    fn get_term(&mut self, slot: Slot) -> &RelayTerm {
        let number = slot.0 / RELAY_TERM_SLOTS;
        let term =
            self.term.take().filter(|term| term.number == number).unwrap_or_else(|| RelayTerm {
                number,
                relays: self.list_relays(number, 1),
                is_on_standby: (number.saturating_sub(1)..=number + 1)
                    .any(|number| self.list_relays(number, STANDBY_FACTOR).contains(&self.node)),
            });
        self.term.insert(term)
    }

    /// Whether this node relays the batches of origins that ask for it.
    pub fn is_relay(&mut self, slot: Slot) -> bool {
        self.get_term(slot).is_on_standby
    }

    /// Prefers relays that have not failed, or failed longest ago, and then those of this region.
    pub fn choose_relay(
        &mut self,
        slot: Slot,
        get_failure_ms: impl Fn(NodeIndex) -> Option<u64>,
    ) -> NodeIndex {
        let relays = self.get_term(slot).relays.clone();
        let get_rank = |relay: &NodeIndex| {
            let is_remote = !self.regions.is_same_region(self.node, *relay);
            (get_failure_ms(*relay), self.uplinks.is_slow(*relay), is_remote)
        };
        let best_rank = relays.iter().map(get_rank).min();
        let best = Vec::from_iter(relays.iter().filter(|relay| Some(get_rank(relay)) == best_rank));
        let index =
            ChaCha8Rng::seed_from_u64(self.node.0.into()).random_range(0..best.len().max(1));
        best.get(index).map_or(self.node, |relay| **relay)
    }

    /// The peers among the first reachable proposers of the slot after `slot`.
    fn list_next_proposers(&mut self, slot: Slot) -> Bitfield {
        self.ranking.take_if(|(ranked_slot, _)| *ranked_slot != slot + 1);
        let (_, ranking) =
            self.ranking.get_or_insert_with(|| (slot + 1, rank_proposers(&self.spec, slot + 1)));
        let is_peer = |node: &NodeIndex| self.peers.contains(node.to_usize());
        (ranking.iter().copied())
            .filter(|node| (*node == self.node || is_peer(node)) && !self.uplinks.is_slow(*node))
            .take(DIRECT_PROPOSER_COUNT)
            .filter(is_peer)
            .map(NodeIndex::to_usize)
            .collect()
    }

    /// Records that the trees of other nodes lose batches in `slot`, so this node's probably do too.
    /// Trees are tried again at the start of a slot, which leaves time for a repair before the next block.
    pub fn record_loss(&mut self, slot: Slot) {
        self.direct_end_slot = slot + RELAY_TERM_SLOTS;
    }

    /// The peers that get `packet` without a second hop. A payment that the next proposer lacks waits for
    /// another slot. One that voters lack delays the block, so after losses all peers are direct, unless
    /// the copies would occupy the uplink for over a batch period.
    fn list_direct_peers(&mut self, packet: &Packet) -> Bitfield {
        let upload_ms =
            self.uplinks.predict_upload_ms(self.node, self.peers.len() * packet.body.len());
        let has_capacity = self.spec.scale.get_size() <= MAX_DIRECT_COPIES
            && !self.uplinks.is_limited(self.node)
            && upload_ms <= self.spec.clock.timing.batch_period_ms() as f64;
        match packet.slot < self.direct_end_slot && has_capacity {
            true => self.peers.clone(),
            false => self.list_next_proposers(packet.slot),
        }
    }

    /// Addresses `packet` to all reachable members: directly, or over two hops, of which only the
    /// first leaves a region.
    pub fn address_members(&mut self, rng: &mut impl Rng, packet: &Packet) -> Vec<Outgoing> {
        // Relay trees cannot name an observer.
        let is_direct =
            is_direct_network(&self.spec) || self.spec.set.get_member(self.node).is_none();
        let direct_peers =
            if is_direct { Bitfield::default() } else { self.list_direct_peers(packet) };
        let regions = if is_direct { &Regions::default() } else { &self.regions };
        let fanout = self.peers.len().isqrt().max(1) as u32;
        let groups = regions.split_relay_members(&self.peers.difference(&direct_peers), usize::MAX);
        let direct_peers = Vec::from_iter(direct_peers.iter());
        // A tree of one level marks the packet as a broadcast, which gives a relay its origins' shares.
        let direct_packets = direct_peers.chunks(RelayTree::MAX_FANOUT as usize).map(|members| {
            let tree = RelayTree {
                origin: self.node,
                origin_fanout: members.len() as u32,
                fanout,
                rotation: 0,
                spared: Bitfield::default(),
                members: members.iter().copied().collect(),
                signature: None,
            };
            let recipients = tree.get_children(self.node);
            Outgoing {
                recipients,
                packet: Packet { relay: Some(Arc::new(tree)), ..packet.clone() },
            }
        });
        let tree_packets = groups.into_iter().map(|(_, members, _)| {
            let tree = RelayTree {
                origin: self.node,
                origin_fanout: (members.len() as u32).div_ceil(if is_direct {
                    1
                } else {
                    fanout + 1
                }),
                fanout,
                rotation: rng.random(),
                spared: self.uplinks.slow_nodes().intersection(&members),
                members,
                signature: None,
            };
            Outgoing::to_tree(tree, packet.clone())
        });
        direct_packets.chain(tree_packets).collect()
    }
}
