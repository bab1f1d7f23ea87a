//! Mutated genesis files and public files are refused or consistent, and never cause a panic.
#![cfg(test)]

use std::fs;

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use slotfin_crypto::{NodeSecrets, ValidatorKeys};
use slotfin_fuzz::fuzz_text_parser;
use slotfin_genesis::{PublicNode, check_name};
use slotfin_types::{ChainSpec, Genesis, NodeIndex, ValidatorIndex, text::decode_text};

fn derive_secrets() -> NodeSecrets {
    NodeSecrets::derive_devnet(NodeIndex(0), &[ValidatorIndex(0), ValidatorIndex(1)])
}

#[test]
fn a_mutated_genesis_keeps_its_chain_id_only_if_it_is_unchanged() {
    let public_keys = derive_secrets().compute_public_keys();
    let mut genesis = Genesis::without_keys(1, [(NodeIndex(0), 10); 2]);
    for (validator, keys) in genesis.validators.iter_mut().zip(&public_keys) {
        (validator.public_key, validator.proof_of_possession) = *keys;
    }
    let text = serde_json::to_string_pretty(&genesis).unwrap();
    let original = ChainSpec::new(genesis).unwrap();
    fuzz_text_parser(&mut ChaCha8Rng::seed_from_u64(1), &text, 10_000, |bytes| {
        let Ok(mut spec) = ChainSpec::from_json(&decode_text(bytes)) else { return false };
        // Names are not part of the chain id.
        spec.genesis.nodes[0].name.clone_from(&original.genesis.nodes[0].name);
        assert_eq!(spec.chain_id == original.chain_id, spec.genesis == original.genesis);
        let validators = spec.genesis.validators.iter();
        let keys: Vec<_> = validators
            .map(|validator| (validator.public_key, validator.proof_of_possession))
            .collect();
        assert_eq!(ValidatorKeys::new(&spec).is_ok(), keys == public_keys);
        true
    });
}

#[test]
fn a_mutated_public_file_has_a_safe_name_or_an_error_with_its_path() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("north.public.json");
    let node = PublicNode::new("north", "127.0.0.1:9100", &derive_secrets()).unwrap();
    let text = serde_json::to_string_pretty(&node).unwrap();
    fuzz_text_parser(&mut ChaCha8Rng::seed_from_u64(2), &text, 2_000, |bytes| {
        fs::write(&path, bytes).unwrap();
        let result = PublicNode::read_file(&path);
        match &result {
            Ok(node) => check_name(serde_json::json!(node)["name"].as_str().unwrap()).unwrap(),
            Err(error) => assert!(error.to_string().contains("north.public.json"), "{error}"),
        }
        result.is_ok()
    });
}
