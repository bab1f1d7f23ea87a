//! Seeded property tests of the shared types and their decoders.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotfin_types::*;
use ssz::{Decode, Encode};

#[test]
fn bitfield_agrees_with_a_btree_set() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..500 {
        let mut draw_set = || -> BTreeSet<usize> {
            (0..random.random_range(0..40)).map(|_| random.random_range(0..200)).collect()
        };
        let (left, right) = (draw_set(), draw_set());
        let [left_bits, right_bits] =
            [&left, &right].map(|set| set.iter().copied().collect::<Bitfield>());
        assert!(left_bits.difference(&right_bits).iter().eq(left.difference(&right).copied()));
        assert!(left_bits.intersection(&right_bits).iter().eq(left.intersection(&right).copied()));
        assert_eq!(left_bits.is_subset(&right_bits), left.is_subset(&right));
        for (rank, index) in left.iter().enumerate() {
            assert_eq!(
                (left_bits.count_below(*index), left_bits.find_nth(rank)),
                (rank, Some(*index))
            );
        }
        if let Some(last) = left.last() {
            assert!(left_bits.fits_within(last + 1) && !left_bits.fits_within(*last));
        }
    }
}

#[test]
fn merkle_branch_verifies_only_for_its_leaf_and_index() {
    for leaf_count in 1..40 {
        let leaves: Vec<_> = (0..leaf_count).map(|index| hash_parts(&[&[index as u8]])).collect();
        let root = merkle::compute_root(leaves.clone());
        for (index, leaf) in leaves.iter().enumerate() {
            let branch = merkle::build_branch(leaves.clone(), index);
            assert!(merkle::verify_branch(*leaf, index, leaf_count, &branch, root));
            assert!(!merkle::verify_branch(*leaf, index + 1, leaf_count, &branch, root));
            assert!(!merkle::verify_branch(Hash::default(), index, leaf_count, &branch, root));
        }
    }
}

#[test]
fn relay_tree_reaches_each_member_once() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..200 {
        let members: Bitfield =
            (1..random.random_range(1..150)).filter(|_| random.random_bool(0.7)).collect();
        let tree = RelayTree {
            signature: None,
            origin: NodeIndex(0),
            origin_fanout: random.random_range(1..6),
            fanout: random.random_range(1..6),
            spared: (0..200).filter(|_| random.random_bool(0.3)).collect(),
            rotation: random.random(),
            members,
        };
        let (mut senders, mut reached) = (vec![tree.origin], Bitfield::default());
        while let Some(sender) = senders.pop() {
            for child in tree.get_children(sender) {
                assert_eq!(tree.get_parent(child), Some(sender));
                assert!(reached.insert(child.to_usize()));
                senders.push(child);
                let is_spared = |node: NodeIndex| tree.spared.contains(node.to_usize());
                assert!(sender == tree.origin || !is_spared(sender) || is_spared(child));
            }
        }
        assert_eq!(reached, tree.members);
    }
}

#[test]
fn mutated_certificates_decode_canonically_or_fail() {
    let spec = ChainSpec::new(Genesis::without_keys(1, [(NodeIndex(0), 1); 6])).unwrap();
    let vote = Vote {
        source: Checkpoint::default(),
        target: Checkpoint { round: Round(2), root: Hash([1; 32]) },
    };
    let repeats = vec![Repeat { validator: ValidatorIndex(1), extra_count: 1 }];
    let proof = Signatures::Proof(Proof { depth: 1, signature: BlsSignature::default(), repeats });
    let raw = Signatures::Raw(vec![BlsSignature::default()]);
    let pieces = vec![
        PartialCertificate { vote, signers: (0..3).collect(), signatures: proof },
        PartialCertificate { vote, signers: (3..4).collect(), signatures: raw },
    ];
    let original = Certificate { pieces };
    assert_eq!(original.get_finalized(&spec.membership), Some(vote.source));

    let mut random = ChaCha8Rng::seed_from_u64(3);
    for _ in 0..20_000 {
        let mut bytes = original.as_ssz_bytes();
        let index = random.random_range(0..bytes.len());
        if random.random_bool(0.9) {
            bytes[index] = random.random()
        } else {
            bytes.truncate(index)
        }
        if let Ok(certificate) = Certificate::from_ssz_bytes(&bytes) {
            assert_eq!(certificate.as_ssz_bytes(), bytes);
            if certificate.get_finalized(&spec.membership).is_some() {
                let signers: BTreeSet<_> =
                    certificate.pieces.iter().flat_map(|partial| partial.signers.iter()).collect();
                assert!(signers.len() >= 4 && signers.iter().all(|signer| *signer < 6));
            }
        }
    }
}

#[test]
fn hex_accepts_case_and_prefix_and_names_a_bad_value() {
    for text in
        ["ab".repeat(16), format!("0x{}", "AB".repeat(16)), format!(" 0X{}\r\n", "aB".repeat(16))]
    {
        assert_eq!(text.parse(), Ok(Reference([0xab; 16])));
    }
    assert_eq!(
        "abc".parse::<Reference>().unwrap_err().to_string(),
        "expected 16 bytes as 32 hex digits, found \"abc\""
    );
}

#[test]
fn every_consensus_parameter_changes_the_chain_id() {
    let edits: [fn(&mut Genesis); 12] = [
        |_| {},
        |genesis| genesis.protocol_version = ProtocolVersion::TRANSACTIONS,
        |genesis| genesis.genesis_time_ms += 1,
        |genesis| genesis.prover_profile = ProverProfile::LeanVm,
        |genesis| genesis.max_block_payments += 1,
        |genesis| genesis.max_accounts = Some(1 << 30),
        |genesis| genesis.max_new_accounts_per_slot = Some(1 << 30),
        |genesis| genesis.max_unexpired_ids = Some(1 << 30),
        |genesis| genesis.accounts_hash.0[0] ^= 1,
        |genesis| genesis.nodes[0].identity.0[9] ^= 1,
        |genesis| genesis.validators[0].stake += 1,
        |genesis| genesis.validators[0].node = NodeIndex(1),
    ];
    let chain_ids = edits.map(|edit| {
        let mut genesis = Genesis::without_keys(2, [(NodeIndex(0), 1)]);
        edit(&mut genesis);
        ChainSpec::new(genesis).unwrap().chain_id
    });
    assert_eq!(BTreeSet::from(chain_ids).len(), edits.len());
}

/// The TypeScript client's tests expect the same chain id.
#[test]
fn state_limits_are_hashed_validated_and_settable() {
    let text = include_str!("../../../bin/slotfin/tests/fixtures/version-1/genesis.json");
    let genesis = ChainSpec::from_json(text).unwrap().genesis;
    let genesis = Genesis { max_accounts: Some(5_000), max_unexpired_ids: Some(7_000), ..genesis };
    let spec = ChainSpec::new(genesis.clone()).unwrap();
    assert_eq!(
        spec.chain_id.to_string(),
        "9a603365a338001dfd8cf86f6328b8a777468cc62c5297f1da4fd4fb6ae6885a"
    );
    let error = ChainSpec::new(Genesis { max_accounts: Some(0), ..genesis }).unwrap_err();
    assert!(error.to_string().contains("max_accounts is 0"));
    let mut parameters = spec.set.parameters;
    parameters.set_value("max_new_accounts_per_slot", 9).unwrap();
    assert_eq!((parameters.max_accounts, parameters.max_new_accounts_per_slot), (5_000, 9));
    assert!(parameters.set_value("max_unexpired_ids", 0).is_err());
}

/// The TypeScript client's tests expect the same chain id.
#[test]
fn a_genesis_has_version_5_unless_it_names_a_later_one() {
    let text = include_str!("../../../bin/slotfin/tests/fixtures/version-1/genesis.json");
    let spec = ChainSpec::from_json(text).unwrap();
    assert_eq!(spec.get_protocol_version(), ProtocolVersion(5));
    assert!(!serde_json::to_string(&spec.genesis).unwrap().contains("protocol_version"));
    let parse_with_version = |version: u32| {
        ChainSpec::from_json(&text.replacen('{', &format!("{{\"protocol_version\": {version},"), 1))
    };
    assert_eq!(parse_with_version(5).unwrap().chain_id, spec.chain_id);
    let later = parse_with_version(6).unwrap();
    assert!(later.get_protocol_version().has_transactions());
    assert_eq!(
        later.chain_id.to_string(),
        "fe4d226a3c51e0907ced9f1cc813b4383f97328555731ef60983809f82224622"
    );
    assert!(parse_with_version(4).unwrap_err().to_string().contains("protocol_version is 4"));
}

#[test]
fn a_change_raises_the_version_by_one_and_changes_nothing_else() {
    let genesis = Genesis::without_keys(2, [(NodeIndex(0), 1), (NodeIndex(1), 1)]);
    let spec = ChainSpec::new(genesis).unwrap();
    let create_change = |parameters: &[(&str, u64)]| Change {
        chain_id: spec.chain_id,
        parameters: (parameters.iter())
            .map(|&(name, value)| ParameterUpdate { name: Name(name.into()), value })
            .collect(),
        ..Change::default()
    };
    let activation = create_change(&[("protocol_version", 6)]);
    let next_set = activation.compute_next_set(&spec).unwrap();
    assert_eq!(next_set.parameters.protocol_version, ProtocolVersion(6));
    for (change, expected) in [
        (create_change(&[("protocol_version", 5)]), "expected the next version, 6"),
        (create_change(&[("protocol_version", 7)]), "expected the next version, 6"),
        (create_change(&[("protocol_version", (1 << 32) + 6)]), "expected the next version, 6"),
        (create_change(&[("max_accounts", 9), ("protocol_version", 6)]), "nothing else"),
        (Change { removed_nodes: vec![NodeIndex(1)], ..activation }, "nothing else"),
    ] {
        let error = change.compute_next_set(&spec).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_list_is_decoded_only_up_to_its_maximum_length() {
    fn check_limit<T: ssz::Encode + ssz::Decode>(max_length: usize, create: impl Fn(usize) -> T) {
        for length in [max_length, max_length + 1] {
            let result = T::from_ssz_bytes(&create(length).as_ssz_bytes());
            let name = std::any::type_name::<T>();
            assert_eq!(result.is_ok(), length == max_length, "{name} with {length} items");
        }
    }
    let (source, target, signers, node, name, identity, operator_key, signature) =
        Default::default();
    let vote = Vote { source, target };
    let piece = PartialCertificate { vote, signers, signatures: Signatures::Raw(Vec::new()) };
    let update = NodeUpdate { node, name, identity, operator_key, validators: Vec::new() };
    let parameter = ParameterUpdate { name: update.name.clone(), value: 0 };
    check_limit(20_512, |length| Certificate { pieces: vec![piece.clone(); length] });
    check_limit(8_192, |length| Change {
        nodes: vec![update.clone(); length],
        ..Change::default()
    });
    check_limit(1_024, |length| Change {
        parameters: vec![parameter.clone(); length],
        ..Change::default()
    });
    check_limit(8_192, |length| SignedChange {
        approvals: vec![NodeSignature { node, signature }; length],
        ..SignedChange::default()
    });
    check_limit(1 << 20, |length| Bitfield::from_iter([length - 1]));
}
