//! Changes, handovers and the receipts of later epochs, with real keys.
#![cfg(test)]

use std::sync::Arc;

use slotfin_client::{ReceiptVerifier, VerificationError};
use slotfin_crypto::{EpochKeys, IdentityKey, NodeSecrets, ValidatorKeys};
use slotfin_types::*;

/// A validator set with its secret keys by node index.
#[derive(Clone)]
struct Network {
    spec: Arc<ChainSpec>,
    secrets: Vec<NodeSecrets>,
    /// The slots from the anchor to the next block.
    delay_slots: u64,
}

fn build_update(node: u32, secrets: &NodeSecrets) -> NodeUpdate {
    let keys = secrets.compute_public_keys().into_iter();
    let identity = secrets.get_identity();
    NodeUpdate {
        node: NodeIndex(node),
        name: Name::default(),
        identity,
        operator_key: OperatorKey(identity.0),
        validators: keys
            .map(|(public_key, proof_of_possession)| ValidatorEntry {
                public_key,
                proof_of_possession,
                stake: 1,
            })
            .collect(),
    }
}

fn sign_by_all(set: &ValidatorSet, secrets: &[NodeSecrets], digest: Hash) -> Vec<NodeSignature> {
    let signatures = set.iter_members().map(|(node, _)| {
        let key = IdentityKey::from_seed(secrets[node.to_usize()].get_identity_seed());
        NodeSignature { node, signature: ChangeSignature(key.sign_root(&digest)) }
    });
    signatures.collect()
}

impl Network {
    /// Three nodes of equal stake, so that two hold exactly two thirds.
    fn new() -> Self {
        let secrets: Vec<_> = (0..3).map(|_| NodeSecrets::generate(1)).collect();
        let mut genesis = Genesis::without_keys(3, (0..3).map(|node| (NodeIndex(node), 1)));
        for (index, secrets) in secrets.iter().enumerate() {
            genesis.nodes[index].identity = secrets.get_identity();
            let validator = &mut genesis.validators[index];
            (validator.public_key, validator.proof_of_possession) =
                secrets.compute_public_keys()[0];
        }
        Self { spec: Arc::new(ChainSpec::new(genesis).unwrap()), secrets, delay_slots: 1 }
    }

    /// A change that rotates all keys, after `edit_change`, and the new secrets.
    fn sign_rotation(
        &self,
        edit_change: impl FnOnce(&mut Change),
    ) -> (SignedChange, Vec<NodeSecrets>) {
        let secrets: Vec<_> = (0..3).map(|_| NodeSecrets::generate(1)).collect();
        let nodes =
            (0..).zip(&secrets).map(|(node, secrets)| build_update(node, secrets)).collect();
        let mut change = Change {
            chain_id: self.spec.chain_id,
            epoch: self.spec.epoch,
            expiry_slot: Slot(100),
            nodes,
            ..Change::default()
        };
        edit_change(&mut change);
        let id = change.compute_id();
        let approvals =
            sign_by_all(&self.spec.set, &self.secrets, Change::compute_approval_digest(&id));
        let acceptances =
            sign_by_all(&self.spec.set, &secrets, Change::compute_acceptance_digest(&id));
        (SignedChange { change, approvals, acceptances }, secrets)
    }

    /// A child of the anchor with one payment.
    fn build_block(&self, change: Option<SignedChange>) -> Block {
        let (payments, outcomes) = (vec![Payment::default()], vec![Outcome::Paid]);
        let mut block = Block {
            header: *self.spec.get_anchor_header(),
            payments,
            outcomes,
            change: change.map(Arc::new),
        };
        block.header = BlockHeader {
            slot: block.header.slot + self.delay_slots,
            height: block.header.height + 1,
            parent_root: self.spec.anchor.root,
            payment_count: block.compute_leaves().len() as u32,
            payments_root: merkle::compute_root(block.compute_leaves()),
            ..block.header
        };
        block
    }

    fn finalize_header(&self, header: &BlockHeader) -> Certificate {
        let source = Checkpoint {
            round: self.spec.epoch.get_vote_round(header.slot),
            root: header.compute_root(),
        };
        let vote = Vote { source, target: Checkpoint { round: source.round + 1, ..source } };
        let pieces = (0..).zip(&self.secrets).map(|(node, secrets)| {
            secrets.sign_votes(&self.spec, NodeIndex(node), vote).into_inner()
        });
        Certificate { pieces: pieces.collect() }
    }

    fn hand_over(&self) -> (Handover, Self) {
        self.hand_over_with(self.sign_rotation(|_| ()))
    }

    fn hand_over_with(
        &self,
        (change, secrets): (SignedChange, Vec<NodeSecrets>),
    ) -> (Handover, Self) {
        let block = self.build_block(Some(change.clone()));
        let merkle_branch = merkle::build_branch(block.compute_leaves(), 1);
        let handover = Handover {
            change,
            merkle_branch,
            header: block.header,
            finality_proof: self.finalize_header(&block.header),
        };
        let spec = Arc::new(self.spec.apply_handover(Arc::new(handover.clone())).unwrap());
        (handover, Self { spec, secrets, delay_slots: 1 })
    }

    fn issue_receipt(&self, change: Option<SignedChange>, handovers: &[Handover]) -> Receipt {
        let block = self.build_block(change);
        let proof = self.finalize_header(&block.header);
        let receipt = Receipt::from_block(self.spec.chain_id, &block, 0, vec![block.header], proof);
        let receipt = Receipt { handovers: handovers.to_vec(), ..receipt.unwrap() };
        serde_json::from_str(&serde_json::to_string(&receipt).unwrap()).unwrap()
    }

    fn create_verifier(&self) -> ReceiptVerifier {
        ReceiptVerifier::new((*self.spec).clone()).unwrap()
    }

    fn create_keys(&self) -> EpochKeys {
        EpochKeys::new(self.spec.clone().into(), ValidatorKeys::new(&self.spec).unwrap())
    }
}

/// Whether the change is accepted, or why it is invalid.
fn verify_change(keys: &EpochKeys, signed: SignedChange) -> Result<bool, String> {
    let result =
        keys.verify_change(&keys.get_sets().get_latest(), Arc::new(signed), Parallelism::AllCores);
    result.map(|approved| approved.is_accepted).map_err(|error| error.to_string())
}

#[test]
fn two_thirds_approve_and_more_than_two_thirds_accept() {
    let network = Network::new();
    let (keys, (signed, _)) = (network.create_keys(), network.sign_rotation(|_| ()));
    let verify_edited = |edit_signatures: fn(&mut SignedChange)| {
        let mut edited = signed.clone();
        edit_signatures(&mut edited);
        verify_change(&keys, edited)
    };
    assert_eq!(verify_edited(|signed| signed.approvals.truncate(2)), Ok(true));
    assert_eq!(verify_edited(|signed| signed.acceptances.truncate(2)), Ok(false));
    for (result, expected) in [
        (verify_edited(|signed| signed.approvals.truncate(1)), "approvals hold stake 1 of 3"),
        (verify_edited(|signed| signed.approvals = vec![signed.approvals[0]; 3]), "repeats a node"),
        (verify_edited(|signed| signed.approvals[2].node.0 = 3), "not a member"),
        (
            verify_edited(|signed| signed.approvals = signed.acceptances.clone()),
            "approvals has an invalid",
        ),
        (
            verify_edited(|signed| signed.acceptances = signed.approvals.clone()),
            "acceptances has an invalid",
        ),
        (
            verify_edited(|signed| signed.change.nodes[0].validators[0].stake = 9),
            "approvals has an invalid",
        ),
    ] {
        assert!(result.as_ref().unwrap_err().contains(expected), "{result:?}");
    }
}

#[test]
fn an_approved_change_is_refused_if_its_contents_are_invalid() {
    let network = Network::new();
    let keys = network.create_keys();
    let verify_edited =
        |edit_change: fn(&mut Change)| verify_change(&keys, network.sign_rotation(edit_change).0);
    for (result, expected) in [
        (verify_edited(|change| change.chain_id.0[0] ^= 1), "chain_id"),
        (verify_edited(|change| change.epoch.0 = 1), "ends epoch 1"),
        (verify_edited(|change| change.nodes[2].node.0 = 4), "the next index 3"),
        (verify_edited(|change| change.removed_nodes.push(NodeIndex(0))), "a staying member"),
        (verify_edited(|change| change.nodes[0].validators[0].stake = u64::MAX), "overflows"),
        (
            verify_edited(|change| change.nodes[1].identity = change.nodes[0].identity),
            "identity repeats",
        ),
        (
            verify_edited(|change| change.nodes[1].validators = change.nodes[0].validators.clone()),
            "public_key repeats",
        ),
        (
            verify_edited(|change| {
                change.nodes.iter_mut().for_each(|node| node.validators.clear())
            }),
            "validators is 0",
        ),
        (
            verify_edited(|change| {
                change.parameters.push(ParameterUpdate { name: Name("fee".into()), value: 1 })
            }),
            "fee",
        ),
    ] {
        assert!(result.as_ref().unwrap_err().contains(expected), "{result:?}");
    }
}

/// Nobody can prove possession of a rogue key, which is derived from the keys of others.
#[test]
fn a_key_without_its_proof_of_possession_is_refused_even_if_the_key_was_seen() {
    let network = Network::new();
    let (keys, (valid, _)) = (network.create_keys(), network.sign_rotation(|_| ()));
    assert_eq!(verify_change(&keys, valid.clone()), Ok(true));
    for public_key in
        [valid.change.nodes[0].validators[0].public_key, network.spec.set.validators[0].public_key]
    {
        let (signed, _) =
            network.sign_rotation(|change| change.nodes[1].validators[0].public_key = public_key);
        assert!(verify_change(&keys, signed).unwrap_err().contains("node 1 has an invalid"));
    }
}

#[test]
fn receipts_of_every_epoch_verify_from_genesis_in_any_order() {
    let first = Network::new();
    let (first_handover, second) = first.hand_over();
    let (second_handover, third) = second.hand_over();
    let terminal_receipt = first.issue_receipt(Some(first_handover.change.clone()), &[]);
    assert!(!serde_json::to_string(&terminal_receipt).unwrap().contains("handovers"));
    let (verifier, handovers) = (first.create_verifier(), [first_handover, second_handover]);
    assert_eq!(
        verifier.verify_paid(&third.issue_receipt(None, &handovers[1..])),
        Err(VerificationError::MissingHandover(Epoch(0)))
    );
    for receipt in
        [third.issue_receipt(None, &handovers), second.issue_receipt(None, &[]), terminal_receipt]
    {
        assert_eq!(verifier.verify_paid(&receipt), Ok(&receipt.headers[0]));
    }
}

#[test]
fn a_new_set_cannot_certify_itself() {
    let first = Network::new();
    let (handover, second) = first.hand_over();
    let child = second.build_block(Some(handover.change.clone())).header;
    let impostors = Network { spec: first.spec.clone(), ..second.clone() };
    for (header, finality_proof) in [
        (handover.header, second.finalize_header(&child)),
        (child, second.finalize_header(&child)),
        (handover.header, second.finalize_header(&handover.header)),
        (handover.header, impostors.finalize_header(&handover.header)),
    ] {
        let receipt =
            second.issue_receipt(None, &[Handover { header, finality_proof, ..handover.clone() }]);
        let expected =
            VerificationError::InvalidHandover(Epoch(0), HandoverError::NotFinalized(Epoch(0)));
        assert_eq!(first.create_verifier().verify_paid(&receipt), Err(expected));
    }
}

#[test]
fn a_vote_of_a_rotated_key_does_not_count() {
    let first = Network::new();
    let (keys, (_, second)) = (first.create_keys(), first.hand_over());
    keys.get_sets().append_spec(second.spec.clone());
    let header = second.build_block(None).header;
    let copy = Network { secrets: first.secrets, ..second.clone() };
    for (network, is_valid) in [(second, true), (copy, false)] {
        let partial = network.finalize_header(&header).pieces.remove(0);
        assert_eq!(keys.verify_partial(partial).is_some(), is_valid);
    }
}

#[test]
fn retired_keys_forge_nothing_after_a_trusted_checkpoint() {
    let first = Network::new();
    let ((handover, second), (rival_handover, rival)) = (first.hand_over(), first.hand_over());
    let verifier = first.create_verifier().with_checkpoint(&[handover]).unwrap();
    assert!(verifier.verify_paid(&second.issue_receipt(None, &[])).is_ok());
    assert_eq!(
        verifier.verify_paid(&rival.issue_receipt(None, &[rival_handover])),
        Err(VerificationError::InvalidSignature)
    );
    assert_eq!(
        verifier.verify_paid(&first.issue_receipt(None, &[])),
        Err(VerificationError::BeforeCheckpoint(Epoch(0), Epoch(1)))
    );
}

#[test]
fn a_checkpoint_is_refused_if_the_verifier_has_followed_a_rival_handover() {
    let first = Network::new();
    let ((handover, _), (rival_handover, rival)) = (first.hand_over(), first.hand_over());
    let receipt = rival.issue_receipt(None, std::slice::from_ref(&rival_handover));
    for (trusted_handover, is_consistent) in [(rival_handover, true), (handover, false)] {
        let verifier = first.create_verifier();
        verifier.verify_paid(&receipt).unwrap();
        assert_eq!(verifier.with_checkpoint(&[trusted_handover]).is_ok(), is_consistent);
    }
}

#[test]
fn retired_keys_forge_nothing_once_a_verifier_has_seen_a_block_of_a_day_later() {
    const DAY_SLOTS: u64 = 21_600;
    let first = Network::new();
    let (handover, second) = first.hand_over();
    let (handovers, backdated_receipt) = ([handover], first.issue_receipt(None, &[]));
    let issue_receipt =
        |delay_slots| Network { delay_slots, ..second.clone() }.issue_receipt(None, &handovers);
    let refusal = Err(VerificationError::BeforeCheckpoint(Epoch(0), Epoch(1)));

    let verifier = first.create_verifier();
    verifier.verify_paid(&issue_receipt(DAY_SLOTS - 1)).unwrap();
    verifier.verify_paid(&backdated_receipt).unwrap();
    assert_eq!(verifier.export_checkpoint(), []);
    verifier.verify_paid(&issue_receipt(DAY_SLOTS)).unwrap();
    assert_eq!(verifier.verify_paid(&backdated_receipt), refusal);

    let restarted = first.create_verifier().with_checkpoint(&verifier.export_checkpoint()).unwrap();
    assert_eq!(restarted.verify_paid(&backdated_receipt), refusal);

    let archive_verifier = first.create_verifier().allow_retired_keys();
    archive_verifier.verify_paid(&issue_receipt(DAY_SLOTS)).unwrap();
    archive_verifier.verify_paid(&backdated_receipt).unwrap();
}

#[test]
fn retired_keys_cannot_continue_an_epoch_whose_handover_the_verifier_has_checked() {
    let first = Network::new();
    let (handover, second) = first.hand_over();
    let verifier = first.create_verifier();
    verifier.verify_paid(&second.issue_receipt(None, &[handover])).unwrap();
    let forged_receipt = Network { delay_slots: 2, ..first }.issue_receipt(None, &[]);
    assert_eq!(
        verifier.verify_paid(&forged_receipt),
        Err(VerificationError::AfterHandover(Epoch(0), Slot(2)))
    );
}

#[test]
fn a_verifier_ignores_the_parameters_of_a_later_release_and_a_node_does_not() {
    let genesis = Network::new();
    let spec = Arc::new((*genesis.spec).clone().ignore_unknown_parameters());
    let add_parameter = |change: &mut Change| {
        change.parameters.push(ParameterUpdate { name: Name("max_fees".into()), value: 1 });
    };
    let (mut network, mut handovers) = (Network { spec, ..genesis.clone() }, Vec::new());
    for _ in 0..2 {
        let (handover, next) = network.hand_over_with(network.sign_rotation(add_parameter));
        handovers.push(handover);
        network = next;
    }
    genesis.create_verifier().verify_paid(&network.issue_receipt(None, &handovers)).unwrap();
    let error = verify_change(&genesis.create_keys(), handovers[0].change.clone()).unwrap_err();
    assert!(error.contains("\"max_fees\" is unknown"), "{error}");
}

#[test]
fn the_verifier_gives_the_verdict_of_each_shared_proof() {
    let text = include_str!("../../../clients/finality-proof-cases.json");
    let file: serde_json::Value = serde_json::from_str(text).unwrap();
    let mut genesis = Genesis::without_keys(3, (0..3).map(|node| (NodeIndex(node), 1)));
    genesis.validators = serde_json::from_value(file["validators"].clone()).unwrap();
    let mut spec = ChainSpec::new(genesis).unwrap();
    spec.chain_id = serde_json::from_value(file["chain_id"].clone()).unwrap();
    let keys = ValidatorKeys::new(&spec).unwrap();
    let keys = EpochKeys::new(Arc::new(spec).into(), keys);
    for case in file["cases"].as_array().unwrap() {
        let proof: Certificate = serde_json::from_value(case["proof"].clone()).unwrap();
        assert_eq!(keys.verify_certificate(&proof), case["is_valid"], "{}", case["name"]);
    }
}
