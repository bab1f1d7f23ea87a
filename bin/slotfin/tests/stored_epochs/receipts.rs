//! The verdicts in `altered-proofs.json`, which the TypeScript verifier must also reach. Each case
//! replaces the proof of the handover in `receipt.json`.

use serde_json::json;
use slotfin_types::*;

use crate::{
    fixture::{Fixture, ProofBuilder, QUORUM_SIZE, get_source_directory},
    support::{assert_output, read_json},
};

/// Each case's name, its proof, and a part of the error; `None` for a valid proof.
fn build_cases(builder: &ProofBuilder) -> Vec<(&'static str, Certificate, Option<&'static str>)> {
    let edit_poisoned = |edit: &dyn Fn(&mut Vec<PartialCertificate>)| {
        let mut proof = builder.build_poisoned_proof();
        edit(&mut proof.pieces);
        proof
    };
    let false_vote = builder.build_poisoned_proof().pieces[0].vote;
    let other_target = Checkpoint { root: false_vote.source.root, ..builder.vote.target };
    let invalid = Some("ends epoch 0 is invalid");
    vec![
        ("an invented source in the first piece", builder.build_poisoned_proof(), None),
        (
            "the header only in the first piece",
            edit_poisoned(&|pieces| {
                pieces[0] = builder.sign_votes(builder.vote, [QUORUM_SIZE]);
                pieces[1] = builder.sign_votes(false_vote, 0..QUORUM_SIZE);
            }),
            invalid,
        ),
        (
            "a quorum only with the invented source",
            edit_poisoned(&|pieces| pieces[1] = builder.prove_votes(1..QUORUM_SIZE)),
            invalid,
        ),
        (
            "an invalid signature outside the quorum",
            edit_poisoned(&|pieces| pieces[0].vote.source.root.0[0] ^= 1),
            invalid,
        ),
        (
            "another target outside the quorum",
            edit_poisoned(&|pieces| {
                let vote = Vote { target: other_target, ..builder.vote };
                pieces[0] = builder.sign_votes(vote, [QUORUM_SIZE]);
            }),
            invalid,
        ),
        ("a repeated piece", edit_poisoned(&|pieces| pieces.push(pieces[0].clone())), invalid),
        ("91 empty repeats", builder.build_redundant_proof(2), None),
        (
            "138 empty repeats",
            builder.build_redundant_proof(3),
            Some("has 138 raw signatures and repeats, expected at most 122"),
        ),
        ("36 pieces", builder.build_fragmented_proof(36), None),
        (
            "37 pieces",
            builder.build_fragmented_proof(37),
            Some("has 37 pieces, expected at most 36"),
        ),
    ]
}

#[test]
fn altered_proofs_have_the_recorded_verdicts() {
    let fixture = Fixture::new();
    let directory = fixture.get_directory();
    let mut cases = Vec::new();
    for (name, proof, error) in build_cases(&ProofBuilder::new(&fixture, Epoch(0))) {
        let mut receipt = read_json(directory.join("receipt.json"));
        receipt["handovers"][0]["finality_proof"] = json!(proof);
        std::fs::write(directory.join("altered.json"), receipt.to_string()).unwrap();
        let arguments = "receipt verify altered.json --genesis genesis.json";
        assert_output(directory, arguments, error.is_some().into(), error.unwrap_or_default());
        cases.push(json!({ "name": name, "finality_proof": proof, "error": error }));
    }
    let path = get_source_directory().join("../altered-proofs.json");
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        std::fs::write(&path, json!(cases).to_string()).unwrap();
    }
    assert!(
        read_json(path) == json!(cases),
        "altered-proofs.json is outdated; set UPDATE_FIXTURES=1"
    );
}

#[test]
fn shrinking_makes_exactly_the_oversized_receipts_verify() {
    let fixture = Fixture::new();
    let directory = fixture.get_directory();
    for (index, (_, proof, error)) in
        build_cases(&ProofBuilder::new(&fixture, Epoch(0))).into_iter().enumerate()
    {
        let mut receipt = read_json(directory.join("receipt.json"));
        receipt["handovers"][0]["finality_proof"] = json!(proof);
        std::fs::write(directory.join("altered.json"), receipt.to_string()).unwrap();
        let exit_code = error.is_some_and(|error| !error.contains("expected at most")).into();
        for command in
            [format!("shrink altered.json --out {index}.json"), format!("verify {index}.json")]
        {
            assert_output(
                directory,
                &format!("receipt {command} --genesis genesis.json"),
                exit_code,
                "",
            );
        }
    }
}

#[test]
fn shrinking_also_migrates_the_finality_proof_of_the_payment() {
    let fixture = Fixture::new();
    let directory = fixture.get_directory();
    let mut receipt: Receipt =
        serde_json::from_value(read_json(directory.join("receipt.json"))).unwrap();
    let mut builder = ProofBuilder::new(&fixture, Epoch(1));
    builder.vote = receipt.finality_proof.pieces[0].vote;
    receipt.finality_proof = builder.build_fragmented_proof(37);
    std::fs::write(directory.join("altered.json"), json!(receipt).to_string()).unwrap();
    for (command, exit_code, expected_text) in [
        ("verify altered.json", 1, "expected at most"),
        ("shrink altered.json --out shrunk.json", 0, ""),
        ("verify shrunk.json", 0, ""),
    ] {
        assert_output(
            directory,
            &format!("receipt {command} --genesis genesis.json"),
            exit_code,
            expected_text,
        );
    }
}

#[test]
fn retired_keys_forge_no_receipt_once_one_of_a_day_later_was_verified() {
    let fixture = Fixture::new();
    let directory = fixture.get_directory();
    let receipt: Receipt =
        serde_json::from_value(read_json(directory.join("receipt.json"))).unwrap();
    let terminal_slot = receipt.handovers[0].header.slot;
    for (name, epoch, slot) in
        [("backdated", Epoch(0), terminal_slot), ("later", Epoch(1), terminal_slot + 43_200)]
    {
        let header = BlockHeader { slot, ..receipt.headers[0] };
        let source = Checkpoint { round: epoch.get_vote_round(slot), root: header.compute_root() };
        let vote = Vote { source, target: Checkpoint { round: source.round + 1, ..source } };
        let pieces = vec![ProofBuilder::new(&fixture, epoch).sign_votes(vote, 0..QUORUM_SIZE)];
        let signed = Receipt {
            headers: vec![header],
            finality_proof: Certificate { pieces },
            ..receipt.clone()
        };
        std::fs::write(directory.join(format!("{name}.json")), json!(signed).to_string()).unwrap();
    }
    for (arguments, exit_code, expected_text) in [
        ("receipt.json", 0, "paid"),
        ("backdated.json", 0, "paid"),
        ("later.json --state-dir genesis.json", 0, "warning: cannot write"),
        ("later.json", 0, "paid"),
        ("backdated.json", 1, "pass --allow-retired-keys"),
        ("backdated.json --allow-retired-keys", 0, "paid"),
        ("receipt.json", 0, "paid"),
    ] {
        let command = format!("receipt verify {arguments} --genesis genesis.json");
        assert_output(directory, &command, exit_code, expected_text);
    }
}
