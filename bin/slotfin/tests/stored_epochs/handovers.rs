//! A node that stored a faulty member's handover restarts, and serves a wiped node.

use std::sync::Arc;

use slotfin_storage::{ChainStore, DataDirectory, EpochStore};
use slotfin_types::*;

use crate::{
    fixture::{Fixture, ProofBuilder, QUORUM_SIZE, TIP_HEIGHT},
    support::{read_json, run_json_command, wait_for_value},
};

const HANDOVER_PATH: &str = "data/north/epochs/000000000001.handover";

/// The latest spec, with `proof` in its handover as given.
fn replace_proof(sets: &ValidatorSets, proof: Certificate) -> ChainSpec {
    let mut spec = ChainSpec::clone(&sets.get_latest());
    Arc::make_mut(spec.handover.as_mut().unwrap()).finality_proof = proof;
    spec
}

fn open_directory(fixture: &Fixture, sets: &ValidatorSets) -> DataDirectory {
    DataDirectory::open(fixture.open_disk(), &sets.get_for_epoch(Epoch(0)).unwrap()).unwrap()
}

/// Stores `proof` unminimized, in the last handover and as the proof of the tip.
fn store_proof(fixture: &Fixture, proof: Certificate) {
    let sets = fixture.load_sets();
    let (spec, directory) = (replace_proof(&sets, proof), open_directory(fixture, &sets));
    std::fs::remove_file(fixture.get_directory().join(HANDOVER_PATH)).unwrap();
    EpochStore::new(&directory).save_handover(&spec).unwrap();
    let (mut store, _) = ChainStore::open(&directory).unwrap();
    store.finalize(&spec.get_terminal_finality().unwrap(), &[]).unwrap();
}

fn assert_wiped_node_rejoins(build_proof: impl FnOnce(&ProofBuilder) -> Certificate) {
    let fixture = Fixture::new();
    let builder = ProofBuilder::new(&fixture, Epoch(1));
    store_proof(&fixture, build_proof(&builder));
    run_json_command(fixture.get_directory(), "verify-data --config north.toml");

    let _nodes = ["north", "south"].map(|name| fixture.start_ready_node(name));
    for name in ["north", "south"] {
        let handovers = fixture.fetch_route(name, "/v1/handovers");
        let [_, handover]: [Handover; 2] = serde_json::from_value(handovers).unwrap();
        let [piece] = &handover.finality_proof.pieces[..] else { panic!("{handover:?}") };
        assert_eq!((piece.vote, handover.header.height), (builder.vote, Height(TIP_HEIGHT)));
        assert!(matches!(&piece.signatures, Signatures::Proof(proof) if proof.repeats.is_empty()));
    }
    let receipt = read_json(fixture.get_directory().join("receipt.json"));
    let route = format!("/v1/payments/{}/receipt", receipt["id"].as_str().unwrap());
    let fetch_receipt = || Some(fixture.fetch_route("south", &route));
    assert_eq!(
        wait_for_value(|| fetch_receipt().filter(|body| body["id"].is_string()))["outcome"],
        "paid"
    );
}

#[test]
fn a_poisoned_handover_names_its_true_checkpoint() {
    assert_wiped_node_rejoins(ProofBuilder::build_poisoned_proof);
}

#[test]
fn an_oversized_handover_is_minimized() {
    assert_wiped_node_rejoins(|builder| builder.build_redundant_proof(15));
}

#[test]
fn an_oversized_handover_that_needs_every_piece_is_merged() {
    assert_wiped_node_rejoins(|builder| builder.build_fragmented_proof(QUORUM_SIZE));
}

#[test]
fn only_a_smaller_proof_of_the_same_header_replaces_a_stored_handover() {
    let fixture = Fixture::new();
    let (sets, builder) = (fixture.load_sets(), ProofBuilder::new(&fixture, Epoch(1)));
    store_proof(&fixture, builder.build_fragmented_proof(3));
    let mut store = EpochStore::from_disk(fixture.open_disk());
    let read_proof = || fixture.load_sets().get_latest().get_terminal_finality().unwrap();
    for (offered_count, expected_count) in [(4, 3), (2, 2)] {
        let spec = replace_proof(&sets, builder.build_fragmented_proof(offered_count));
        store.save_handover(&spec).unwrap();
        assert_eq!(read_proof().certificate.pieces.len(), expected_count);
    }
    let mut conflicting = replace_proof(&sets, builder.build_fragmented_proof(1));
    Arc::make_mut(conflicting.handover.as_mut().unwrap()).header.slot.0 += 1;
    let error = store.save_handover(&conflicting).unwrap_err();
    assert!(error.to_string().contains("another proof finalizes"), "{error}");
    assert_eq!(read_proof().certificate.pieces.len(), 2);
}
