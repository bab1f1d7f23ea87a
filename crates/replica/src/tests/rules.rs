//! The proposal rule, the vote rule and the echo.

use slotfin_consensus::{ForkChoice, Reputation};
use slotfin_types::*;

use super::fixtures::*;
use crate::{
    context::Context,
    control_plane::proposal_routes::list_echo_recipients,
    pacer::Pacer,
    proposal_rule::decide_proposal,
    proposal_store::{ProposalStore, Validity},
    slot_view::SlotView,
    vote_rule::{Choice, decide_vote},
};

struct SlotState {
    context: Context,
    store: ProposalStore,
    fork_choice: ForkChoice,
    reputation: Reputation,
    live_nodes: Bitfield,
    slow_nodes: Bitfield,
}

impl SlotState {
    fn new() -> Self {
        let (context, mut store) = (create_context(), ProposalStore::default());
        store.enter_slot(&context);
        let fork_choice = ForkChoice::new(context.spec().genesis_header);
        Self {
            context,
            store,
            fork_choice,
            reputation: Reputation::default(),
            live_nodes: (0..NODE_COUNT).collect(),
            slow_nodes: Bitfield::default(),
        }
    }

    fn get_node(&self, rank: usize) -> NodeIndex {
        self.get_view().proposals.ranking()[rank]
    }

    fn add_proposal(&mut self, rank: usize, validity: Validity) -> Hash {
        let signed = create_proposal(&self.context, self.get_node(rank));
        let header = signed.proposal.header;
        self.store.insert_proposal(Verified::assume_verified(signed));
        self.store.set_validity(header.compute_root(), validity);
        if validity == Validity::Valid {
            self.fork_choice.add_block(header);
        }
        header.compute_root()
    }

    fn get_view(&self) -> SlotView<'_> {
        let root = self.context.spec().genesis_header.compute_root();
        SlotView {
            slot: SLOT,
            proposals: self.store.get_slot(SLOT).unwrap(),
            fork_choice: &self.fork_choice,
            reputation: &self.reputation,
            live_nodes: &self.live_nodes,
            slow_nodes: &self.slow_nodes,
            absent_hosts: None,
            lock: Checkpoint { round: self.context.get_vote_round(SLOT - 1), root },
            finalized_round: Round(0),
            follows_split: false,
            is_head_terminal: false,
            pacer: create_pacer(0),
        }
    }

    fn decide_vote(&self) -> (Choice, u64) {
        decide_vote(&self.get_view())
    }

    /// When the node of each rank proposes.
    fn list_proposal_offsets(&self) -> [Option<u64>; NODE_COUNT] {
        std::array::from_fn(|rank| decide_proposal(&self.get_view(), self.get_node(rank)))
    }
}

#[test]
fn turns_skip_dead_proposers_and_invalid_blocks_and_wait_for_validation() {
    let mut state = SlotState::new();
    assert_eq!(state.list_proposal_offsets(), [0, 300, 450, 600].map(Some));
    state.live_nodes.remove(state.get_node(0).to_usize());
    assert_eq!(state.list_proposal_offsets(), [None, Some(0), Some(300), Some(450)]);
    let root = state.add_proposal(1, Validity::Importing);
    assert_eq!(state.list_proposal_offsets()[2..], [Some(700), Some(850)]);
    state.store.set_validity(root, Validity::Invalid);
    assert_eq!(state.list_proposal_offsets(), [None, None, Some(0), Some(300)]);
    assert_eq!(state.decide_vote(), (Choice::Head(SLOT), 2_000));
}

#[test]
fn a_node_with_a_slow_uplink_has_no_turn_but_its_block_counts() {
    let mut state = SlotState::new();
    state.slow_nodes.insert(state.get_node(0).to_usize());
    assert_eq!(state.list_proposal_offsets(), [None, Some(0), Some(300), Some(450)]);
    let root = state.add_proposal(0, Validity::Valid);
    assert_eq!(state.decide_vote(), (Choice::Proposal(root), 0));
}

#[test]
fn an_absent_host_has_no_turn_but_its_block_counts() {
    let mut state = SlotState::new();
    let hosts: Bitfield = [state.get_node(0).to_usize()].into_iter().collect();
    let view = SlotView { absent_hosts: Some(&hosts), ..state.get_view() };
    assert_eq!([0, 1].map(|rank| decide_proposal(&view, state.get_node(rank))), [None, Some(0)]);
    let root = state.add_proposal(0, Validity::Valid);
    let view = SlotView { absent_hosts: Some(&hosts), ..state.get_view() };
    assert_eq!(decide_vote(&view), (Choice::Proposal(root), 0));
}

#[test]
fn an_early_block_waits_for_its_turn() {
    let mut state = SlotState::new();
    let backup_root = state.add_proposal(2, Validity::Valid);
    assert_eq!(state.decide_vote(), (Choice::Proposal(backup_root), 450));
    let clock = SlotClock { genesis_time_ms: 0, timing: Timing::new(2_000).unwrap() };
    let pacer = Pacer::new(clock, Pacing::Eager, 0);
    assert_eq!(decide_vote(&SlotView { pacer, ..state.get_view() }).1, 225);
    let first_root = state.add_proposal(0, Validity::Valid);
    assert_eq!(state.decide_vote(), (Choice::Proposal(first_root), 0));
}

#[test]
fn the_block_of_a_banned_demoted_or_censoring_proposer_is_the_last_resort() {
    let penalties: [fn(&mut SlotState, NodeIndex, Hash); 3] = [
        |state, node, _| assert!(state.reputation.ban_proposer(node)),
        |state, node, _| {
            assert!(state.reputation.demote_proposer(state.context.membership(), node, SLOT))
        },
        |state, _, root| state.store.record_omission(root),
    ];
    for apply_penalty in penalties {
        let mut state = SlotState::new();
        let (node, root) = (state.get_node(0), state.add_proposal(0, Validity::Valid));
        apply_penalty(&mut state, node, root);
        assert_eq!(state.decide_vote(), (Choice::Proposal(root), 1_600));
        assert_eq!(state.list_proposal_offsets()[1], Some(0));
        let backup_root = state.add_proposal(1, Validity::Valid);
        assert_eq!(state.decide_vote(), (Choice::Proposal(backup_root), 0));
    }
}

#[test]
fn every_other_slot_after_two_splits_ignores_proposals() {
    let mut state = SlotState::new();
    let proposal = Choice::Proposal(state.add_proposal(0, Validity::Valid));
    for (lock_age, expected) in [(2, proposal), (3, Choice::Head(SLOT - 1)), (4, proposal)] {
        let mut view = SlotView { follows_split: true, ..state.get_view() };
        view.lock.round = state.context.get_vote_round(SLOT - lock_age);
        assert_eq!(decide_vote(&view).0, expected);
    }
}

#[test]
fn echoes_reach_1000_nodes_from_any_one_with_few_messages_each() {
    let ranking: Vec<_> = (0..1_000).map(NodeIndex).collect();
    let (mut reached, mut senders) = (Bitfield::from_iter([0, 500]), vec![NodeIndex(500)]);
    while let Some(sender) = senders.pop() {
        let peers = (0..1_000).filter(|peer| *peer != sender.to_usize()).collect();
        let recipients = list_echo_recipients(&ranking, &peers, sender, NodeIndex(0));
        assert!(recipients.len() <= 7);
        senders.extend(recipients.into_iter().filter(|node| reached.insert(node.to_usize())));
    }
    assert_eq!(reached.len(), 1_000);
}
