use slotfin_consensus::Tally;
use slotfin_types::*;

use super::fixtures::*;
use crate::{Equivocation, evidence::EvidenceLog};

#[test]
fn only_the_first_double_vote_of_a_node_is_kept() {
    let (context, mut tally, mut log) =
        (create_context(), Tally::default(), EvidenceLog::default());
    let [first, second, third] = [1, 2, 3].map(|byte| create_votes(20, Hash([byte; 32])));
    for votes in [&first, &first, &second, &third] {
        let votes = Verified::assume_verified(votes.clone());
        log.check_votes(context.membership(), &tally, &votes);
        tally.add_partial(context.membership(), votes);
    }
    assert_eq!(log.equivocations(), [Equivocation::Votes(Box::new([first, second]))]);
}
