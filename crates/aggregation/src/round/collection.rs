//! Bounds the number of raw-vote broadcasts in a large network.
//!
//! A broadcast costs every node two messages and a verification, however few votes it holds. So a host
//! of a few validators sends them to *collectors*: nodes of its group, which broadcast the votes of
//! many hosts as one list. The number of groups does not depend on the node count.

use slotfin_types::{NodeIndex, PROOF_BYTES, PartialCertificate, UnixMs, Verified, hash_parts};

use super::{Schedule, shedding::is_expired, tally::Tally};
use crate::{
    context::Context,
    message::{Address, AddressedPartial, Message},
};

/// The most raw votes in one packet, about 1.1 MiB on the wire.
pub(super) const MAX_LIST_VOTES: usize = 512;
/// Each region can add one smaller group.
const GROUP_COUNT: usize = 16;
/// The number of further collectors in each attempt. A third of them may be faulty.
const ATTEMPT_FANOUTS: [usize; 3] = [2, 4, 8];
/// How long a collector waits for more votes before its first list. Each list doubles it.
const COLLECTION_DELAY_MS: u64 = 80;
const MAX_DOUBLING_COUNT: u32 = 2;

type Votes = Verified<PartialCertificate>;

/// Whether `partial` has too few raw votes for a packet of its own.
pub(super) fn needs_collection(context: &Context, partial: &PartialCertificate) -> bool {
    partial.get_wire_bytes() < PROOF_BYTES && context.spec.scale.has_vote_collectors()
}

/// Concatenates those of `partials` that need collection.
pub(super) fn pack_votes(
    context: &Context,
    partials: impl IntoIterator<Item = Votes>,
) -> Vec<Votes> {
    let (small_partials, mut others): (Vec<_>, Vec<_>) =
        partials.into_iter().partition(|partial| needs_collection(context, partial));
    let mut lists: Vec<Votes> = Vec::new();
    for partial in small_partials {
        let has_room =
            |list: &&mut Votes| list.signers.len() + partial.signers.len() <= MAX_LIST_VOTES;
        let mut open_lists = lists.iter_mut().filter(has_room);
        match open_lists.find_map(|list| Some((list.concatenate_votes(&partial)?, list))) {
            Some((longer_list, list)) => *list = longer_list,
            None => lists.push(partial),
        }
    }
    others.extend(lists);
    others
}

/// The live nodes of this node's group, in the round's order of preference.
fn list_collectors(context: &Context, schedule: &Schedule) -> Vec<NodeIndex> {
    let (membership, regions) = (&context.spec.membership, &schedule.plan().regions);
    let is_neighbor =
        |node: &NodeIndex| regions.get_region(*node) == regions.get_region(context.node);
    let neighbors: Vec<_> = membership.iter_nodes().filter(is_neighbor).collect();
    let mut groups = neighbors.chunks(membership.node_count().div_ceil(GROUP_COUNT));
    let mut group = groups.find(|group| group.contains(&context.node)).unwrap_or_default().to_vec();
    group.retain(|node| *node == context.node || context.is_available(*node));
    // Nodes with adjacent indexes often fail together.
    let round_bytes = schedule.round().0.to_le_bytes();
    group.sort_by_cached_key(|node| {
        (context.uplinks.is_slow(*node), hash_parts(&[&round_bytes, &node.0.to_le_bytes()]))
    });
    group
}

/// Votes of this node's validators that no counted partial contains yet.
struct OwnVotes {
    votes: Votes,
    attempt_count: usize,
    next_attempt_time: UnixMs,
}

#[derive(Default)]
pub(super) struct Collection {
    own_votes: Vec<OwnVotes>,
    /// Votes stay here while another broadcast claims them, because that claim may be false.
    collected_votes: Vec<Votes>,
    next_list_time: Option<UnixMs>,
    list_count: u32,
}

impl Collection {
    /// Takes `votes` that need collection in place of their broadcast.
    pub fn add_votes(&mut self, context: &Context, votes: Votes) {
        let hosts = context.spec.membership.collect_hosts(&votes.signers);
        if !hosts.iter().eq([context.node.to_usize()]) {
            self.collected_votes.push(votes);
        } else if self.own_votes.iter().all(|own| own.votes != votes) {
            self.own_votes.push(OwnVotes { votes, attempt_count: 0, next_attempt_time: 0 });
        }
    }

    /// Sends this node's votes to further collectors, until one counted partial contains them, which
    /// subscriptions then spread. Returns the votes that this node must broadcast itself, because
    /// other partials divide them or the last collectors have failed.
    pub fn submit_own_votes(
        &mut self,
        context: &mut Context,
        schedule: &Schedule,
        tally: &Tally,
    ) -> Vec<Votes> {
        let mut unpublished_votes = Vec::new();
        for mut own in std::mem::take(&mut self.own_votes) {
            if !context.poll_deadline(own.next_attempt_time) {
                self.own_votes.push(own);
            } else if tally.find_counted_superset(&own.votes).is_some() {
                continue;
            } else if tally.are_signers_counted(&own.votes)
                || own.attempt_count == ATTEMPT_FANOUTS.len()
            {
                unpublished_votes.push(own.votes);
            } else {
                // A claim that covers the votes will be either counted or found invalid.
                if !tally.find_uncovered_signers(&own.votes).is_empty() || own.attempt_count == 0 {
                    let asked_count = ATTEMPT_FANOUTS[..own.attempt_count].iter().sum();
                    let collectors = list_collectors(context, schedule).into_iter();
                    for collector in
                        collectors.skip(asked_count).take(ATTEMPT_FANOUTS[own.attempt_count])
                    {
                        self.send_votes(context, collector, &own.votes);
                    }
                    own.attempt_count += 1;
                }
                own.next_attempt_time = context.now + 2 * schedule.plan().get_fallback_step_ms();
                self.own_votes.push(own);
            }
        }
        unpublished_votes
    }

    fn send_votes(&mut self, context: &mut Context, collector: NodeIndex, votes: &Votes) {
        if collector == context.node {
            self.collected_votes.push(votes.clone());
        } else if !is_expired(context, votes) {
            let input =
                AddressedPartial { address: Address::COLLECTOR, partial: (**votes).clone() };
            context.send_packet(collector, Message::Submit(input).to_packet());
        }
    }

    /// The lists that are due for broadcast.
    pub fn poll_lists(&mut self, context: &mut Context, tally: &Tally) -> Vec<Votes> {
        let due_time =
            context.now + (COLLECTION_DELAY_MS << self.list_count.min(MAX_DOUBLING_COUNT));
        if self.collected_votes.is_empty()
            || !context.poll_deadline(*self.next_list_time.get_or_insert(due_time))
        {
            return Vec::new();
        }
        let is_uncovered = |votes: &mut Votes| !tally.find_uncovered_signers(votes).is_empty();
        let lists = pack_votes(context, self.collected_votes.extract_if(.., is_uncovered));
        self.list_count += lists.len() as u32;
        self.next_list_time = None;
        if !self.collected_votes.is_empty() {
            context.poll_deadline(*self.next_list_time.insert(due_time));
        }
        lists
    }
}
