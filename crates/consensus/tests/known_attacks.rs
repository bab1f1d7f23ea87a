//! What liars with less than a third of stake can still do.
#![cfg(test)]

use slotfin_consensus::rerank_proposers;
use slotfin_types::*;

#[test]
#[should_panic(expected = "the proposer of the lock's block can choose the next proposers")]
fn known_issue_a_proposer_cannot_steer_the_ranking_after_a_split() {
    let validators = (0..16).map(|index| (NodeIndex(index), 1));
    let spec = ChainSpec::new(Genesis::without_keys(16, validators)).unwrap();
    let is_steered = (0..1_000u32).any(|variant| {
        let payments_root = hash_parts(&[&variant.to_le_bytes()]);
        let root = BlockHeader { payments_root, ..BlockHeader::default() }.compute_root();
        rerank_proposers(&spec, Slot(3), root)[..3].iter().all(|proposer| proposer.0 < 5)
    });
    assert!(!is_steered, "the proposer of the lock's block can choose the next proposers");
}
