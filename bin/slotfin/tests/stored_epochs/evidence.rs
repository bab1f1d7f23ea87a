//! `slotfin evidence verify`, on the fixture's three epochs.

use std::sync::Arc;

use serde_json::{Value, json};
use slotfin_crypto::NodeSecrets;
use slotfin_types::*;
use ssz::Encode as _;

use crate::{
    fixture::Fixture,
    support::{assert_output, run_json_command},
};

const COMMAND: &str = "evidence verify evidence.json --genesis genesis.json";

fn write_file(fixture: &Fixture, name: &str, value: &Value) {
    std::fs::write(fixture.get_directory().join(name), value.to_string()).unwrap();
}

fn read_secrets(fixture: &Fixture, name: &str) -> NodeSecrets {
    NodeSecrets::read_file(&fixture.get_directory().join(format!("{name}.key.json"))).unwrap()
}

/// The votes of `north` in `epoch`, from the slot `source` to a block named `root` in the slot `target`.
fn sign_votes(
    fixture: &Fixture,
    epoch: u32,
    [source, target]: [u64; 2],
    root: u8,
) -> Verified<PartialCertificate> {
    let spec = fixture.load_sets().get_for_epoch(Epoch(epoch)).unwrap();
    let create_checkpoint = |slot, root| Checkpoint {
        round: spec.epoch.get_vote_round(Slot(slot)),
        root: Hash([root; 32]),
    };
    let vote =
        Vote { source: create_checkpoint(source, 0), target: create_checkpoint(target, root) };
    read_secrets(fixture, "north").sign_votes(&spec, NodeIndex(0), vote)
}

/// A proposal of epoch 0 that names node 1, with the signature of `signer`.
fn sign_proposal(fixture: &Fixture, signer: &str, slot: u64, manifest: u8) -> Value {
    let header = BlockHeader { slot: Slot(slot), proposer: NodeIndex(1), ..BlockHeader::default() };
    let (lock, roster) = Default::default();
    let proposal = Proposal { header, lock, roster, manifest: vec![manifest] };
    let chain_id = fixture.load_sets().get_latest().chain_id;
    let signed = read_secrets(fixture, signer).sign_proposal(&chain_id, proposal).unwrap();
    json!({ "proposal_ssz": hex::encode(signed.proposal.as_ssz_bytes()), "signature": signed.signature })
}

fn format_votes(pieces: [Verified<PartialCertificate>; 2]) -> Value {
    json!({ "kind": "votes", "validators": [60], "pieces": pieces.map(Verified::into_inner) })
}

fn format_proposals(proposals: [Value; 2]) -> Value {
    json!({ "kind": "proposals", "node": 0, "slot": 0, "proposals": proposals })
}

fn write_checkpoint(fixture: &Fixture, later_handover: Option<Handover>) {
    let mut handovers = fixture.load_sets().list_handovers(Epoch(0), Epoch(u32::MAX));
    handovers.extend(later_handover.map(Arc::new));
    let handovers = Vec::from_iter(handovers.iter().map(|handover| &**handover));
    write_file(fixture, "checkpoint.json", &json!(handovers));
}

/// An unsigned handover that removes node 1. A trusted checkpoint needs only the right structure.
fn create_removal(spec: &ChainSpec) -> Handover {
    let change = Change {
        chain_id: spec.chain_id,
        epoch: spec.epoch,
        removed_nodes: vec![NodeIndex(1)],
        ..Change::default()
    };
    let payments_root = Change::compute_leaf(&change.compute_id());
    let header = BlockHeader {
        height: Height(100),
        payment_count: 1,
        payments_root,
        ..BlockHeader::default()
    };
    let source =
        Checkpoint { round: spec.epoch.get_vote_round(Slot(100)), root: header.compute_root() };
    let piece = PartialCertificate {
        vote: Vote { source, target: Checkpoint { round: source.round + 1, ..source } },
        signers: (0..spec.set.validators.len()).collect(),
        signatures: Signatures::Raw(vec![Default::default(); spec.set.validators.len()]),
    };
    let approvals = vec![NodeSignature { node: NodeIndex(0), signature: Default::default() }];
    Handover {
        change: SignedChange { change, acceptances: approvals.clone(), approvals },
        merkle_branch: Vec::new(),
        header,
        finality_proof: Certificate { pieces: vec![piece] },
    }
}

#[test]
fn valid_evidence_names_the_signers_of_its_epoch_and_warns_of_retired_keys() {
    let fixture = &Fixture::new();
    let surrounded =
        sign_votes(fixture, 1, [2, 3], 1).select_signers(&Bitfield::from_iter([4, 7])).unwrap();
    let evidence = [
        format_votes([1, 2].map(|root| sign_votes(fixture, 0, [1, 2], root))),
        format_votes([sign_votes(fixture, 1, [1, 4], 1), surrounded]),
        format_proposals([1, 2].map(|manifest| sign_proposal(fixture, "south", 5, manifest))),
    ];
    write_file(fixture, "evidence.json", &json!({ "evidence": evidence }));
    assert_output(fixture.get_directory(), COMMAND, 1, "epoch 1 needs a --checkpoint");

    write_checkpoint(fixture, Some(create_removal(&fixture.load_sets().get_latest())));
    let command = format!("{COMMAND} --checkpoint checkpoint.json");
    let offenders = run_json_command(fixture.get_directory(), &command)["offenders"].take();
    let summaries = offenders.as_array().unwrap().iter().map(|offender| {
        json!(["kind", "epoch", "name", "is_retired"].map(|field| &offender[field]))
    });
    let expected = json!([
        ["votes", 0, "north", false],
        ["votes", 1, "north", false],
        ["proposals", 0, "south", true]
    ]);
    assert_eq!(Value::from_iter(summaries), expected);
    assert_eq!(offenders[1]["validators"], json!([4, 7]));
    assert_output(
        fixture.get_directory(),
        &command,
        0,
        "node 1 (south) in evidence[2] are retired",
    );
}

#[test]
fn evidence_that_is_forged_repeats_a_message_or_spans_epochs_proves_nothing() {
    let fixture = &Fixture::new();
    write_checkpoint(fixture, None);
    let sign_vote = |epoch, slots, root| sign_votes(fixture, epoch, slots, root);
    let sign_single = |root: u8| {
        sign_vote(0, [1, 2], root).select_signers(&Bitfield::from_iter([root.into()])).unwrap()
    };
    let mut forged = sign_vote(0, [1, 2], 2).into_inner();
    let Signatures::Raw(signatures) = &mut forged.signatures else { unreachable!() };
    signatures[3] = signatures[4];
    let sign_own = |slot, manifest| sign_proposal(fixture, "south", slot, manifest);
    for (entry, expected_text) in [
        (
            format_votes([sign_vote(0, [1, 2], 1), Verified::assume_verified(forged)]),
            "pieces[1] has an invalid signature",
        ),
        (format_votes([1, 1].map(|root| sign_vote(0, [1, 2], root))), "do not conflict"),
        (format_votes([[1, 2], [2, 3]].map(|slots| sign_vote(0, slots, 1))), "do not conflict"),
        (format_votes([0, 1].map(|epoch| sign_vote(epoch, [1, 2], 1))), "the epochs 0 and 1"),
        (format_votes([1, 2].map(sign_single)), "no validator signed both"),
        (format_proposals([sign_own(5, 1), sign_own(5, 1)]), "do not conflict"),
        (format_proposals([sign_own(5, 1), sign_own(6, 2)]), "do not conflict"),
        (
            format_proposals([sign_own(5, 1), sign_proposal(fixture, "north", 5, 2)]),
            "proposals[1] has an invalid signature",
        ),
    ] {
        write_file(fixture, "evidence.json", &json!({ "evidence": [entry] }));
        assert_output(
            fixture.get_directory(),
            &format!("{COMMAND} --checkpoint checkpoint.json"),
            1,
            expected_text,
        );
    }
    write_file(fixture, "evidence.json", &json!({ "evidence": [] }));
    assert_output(fixture.get_directory(), COMMAND, 1, "holds no evidence");
}
