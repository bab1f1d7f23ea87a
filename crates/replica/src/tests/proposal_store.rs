use slotfin_types::*;

use super::fixtures::*;
use crate::{
    context::Context,
    proposal_store::{Insertion, ProposalStore},
};

fn create_store() -> (Context, ProposalStore, Vec<NodeIndex>) {
    let (context, mut store) = (create_context(), ProposalStore::default());
    store.enter_slot(&context);
    let ranking = store.get_slot(SLOT).unwrap().ranking().to_vec();
    (context, store, ranking)
}

#[test]
fn a_second_proposal_of_one_node_is_a_conflict_and_a_duplicate_is_not() {
    let (context, mut store, ranking) = create_store();
    let first = create_proposal(&context, ranking[2]);
    let mut second = first.clone();
    second.proposal.header.payment_count = 1;
    let insertions = [&first, &first, &second]
        .map(|signed| store.insert_proposal(Verified::assume_verified(signed.clone())));
    assert!(!store.admit_verification(&context, NodeIndex(1), &first));
    let conflict = Insertion::Conflict(Box::new([first, second]));
    assert_eq!(insertions, [Insertion::Added(2), Insertion::Ignored, conflict]);
}

#[test]
fn an_implausible_proposal_is_not_verified() {
    let (context, mut store, ranking) = create_store();
    let mutations: [fn(&mut Proposal); 5] = [
        |_| {},
        |proposal| proposal.header.slot = SLOT - 2,
        |proposal| proposal.header.slot = SLOT + 1,
        |proposal| proposal.header.proposer = NodeIndex(NODE_COUNT as u32),
        |proposal| proposal.roster.job_time_percents.push(100),
    ];
    for (index, mutate_proposal) in mutations.into_iter().enumerate() {
        let mut signed = create_proposal(&context, ranking[0]);
        mutate_proposal(&mut signed.proposal);
        assert_eq!(
            store.admit_verification(&context, NodeIndex(1), &signed),
            index == 0,
            "{index}"
        );
    }
}

#[test]
fn a_new_ranking_keeps_each_candidate_with_its_proposer() {
    let (context, mut store, ranking) = create_store();
    for proposer in &ranking {
        store.insert_proposal(Verified::assume_verified(create_proposal(&context, *proposer)));
    }
    store.replace_ranking(SLOT, [2, 0, 1, 3].map(|rank| ranking[rank]).into());
    let proposals = store.get_slot(SLOT).unwrap();
    let proposers =
        proposals.candidates().values().map(|candidate| candidate.signed.proposal.header.proposer);
    assert_eq!(proposals.ranking(), [2, 0, 1, 3].map(|rank| ranking[rank]));
    assert_eq!(Vec::from_iter(proposers), proposals.ranking());
}
