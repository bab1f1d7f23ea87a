use slotfin_consensus::PreVoteList;
use slotfin_types::*;

use super::fixtures::*;
use crate::{
    ReplicaOutput, context::Context, message::PreVoteMessage, pre_vote_exchange::PreVoteExchange,
};

const ROOT: Hash = Hash([1; 32]);

/// All peers, in the order of their indexes, have pre-voted `ROOT` in `slot`.
fn create_exchange(slot: Slot) -> (Context, PreVoteExchange) {
    let (context, mut exchange) = (create_context(), PreVoteExchange::default());
    exchange.enter_slot(&context);
    let list = PreVoteList { roots: vec![ROOT], is_final: false };
    let message =
        PreVoteMessage { round: context.get_vote_round(slot), list, report: Default::default() };
    (1..NODE_COUNT as u32).for_each(|peer| {
        exchange.record_list(&context, NodeIndex(peer), message.round, &message.list)
    });
    (context, exchange)
}

#[test]
fn early_pre_votes_are_kept_for_the_next_slot_only() {
    for (lead_slots, expected_root) in [(1, Some(ROOT)), (2, None)] {
        let (mut context, mut exchange) = create_exchange(SLOT + lead_slots);
        advance_time(&mut context, lead_slots * Timing::DEFAULT.slot_ms());
        exchange.enter_slot(&context);
        assert_eq!(exchange.find_agreed_root(&context, context.slot()), expected_root);
    }
}

#[test]
fn a_missing_block_is_fetched_from_its_latest_reachable_announcers_after_its_import_time() {
    let (mut context, mut exchange) = create_exchange(SLOT);
    let due_ms = Timing::DEFAULT.pre_vote_step_ms(0) + 300;
    for offset_ms in [0, due_ms - 1, due_ms] {
        assert!(take_outputs(&mut context).is_empty());
        context.set_time(SLOT_START_MS + offset_ms);
        exchange
            .fetch_supported_block(&mut context, create_pacer(0), &(1..3).collect(), |_| Some(300));
    }
    let Some(ReplicaOutput::Chain(ChainCommand::FetchBlock { root, holders, .. })) =
        context.pop_output()
    else {
        panic!("expected a FetchBlock command");
    };
    assert_eq!((root, holders), (ROOT, vec![NodeIndex(2), NodeIndex(1)]));
}
