//! Key files: round trip, permissions and error messages.
#![cfg(test)]

use std::{fs, os::unix::fs::PermissionsExt};

use rand::{SeedableRng, rngs::StdRng};
use slotfin_crypto::{KeyFileError, NodeSecrets, WalletKey, is_devnet_identity};
use slotfin_fuzz::fuzz_text_parser;
use slotfin_types::{NodeIndex, ValidatorIndex};

#[test]
fn a_key_file_round_trips_and_stays_private() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.key.json");
    let secrets = NodeSecrets::generate(2);
    secrets.write_file(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(NodeSecrets::generate(1).write_file(&path).is_err());

    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    let loaded = NodeSecrets::read_file(&path).unwrap();
    assert_eq!(loaded.get_identity(), secrets.get_identity());
    assert_eq!(loaded.compute_public_keys(), secrets.compute_public_keys());
    assert!(!format!("{loaded:?}").contains("seed"));

    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(NodeSecrets::read_file(&path), Err(KeyFileError::InsecureMode(_, 0o640))));
    for (mode, is_accepted) in [(0o400, true), (0o440, true), (0o444, false), (0o460, false)] {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(NodeSecrets::read_file(&path).is_ok(), is_accepted, "mode {mode:o}");
    }
}

#[test]
fn errors_for_mutated_files_never_quote_a_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.key.json");
    NodeSecrets::derive_devnet(NodeIndex(0), &[ValidatorIndex(0)]).write_file(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let secrets: Vec<_> = text.split('"').filter(|part| part.len() == 64).collect();
    assert_eq!(secrets.len(), 2);
    fuzz_text_parser(&mut StdRng::seed_from_u64(1), &text, 2_000, |bytes| {
        fs::write(&path, bytes).unwrap();
        let result = NodeSecrets::read_file(&path);
        let message = format!("{result:?}");
        assert!(secrets.iter().all(|secret| !message.contains(&secret[..16])), "{message}");
        result.is_ok()
    });
}

#[test]
fn a_mutated_wallet_file_never_gives_another_key_or_quotes_its_seed() {
    let directory = tempfile::tempdir().unwrap();
    let (path, wallet) = (directory.path().join("a.wallet.json"), WalletKey::derive_devnet(0));
    wallet.write_file(&path).unwrap();
    let (text, seed) = (fs::read_to_string(&path).unwrap(), hex::encode(wallet.get_seed()));
    fuzz_text_parser(&mut StdRng::seed_from_u64(2), &text, 2_000, |bytes| {
        fs::write(&path, bytes).unwrap();
        let result = WalletKey::read_file(&path);
        match &result {
            Ok(loaded) => assert_eq!(loaded.get_seed(), wallet.get_seed()),
            Err(error) => assert!(!error.to_string().contains(&seed[..16]), "{error}"),
        }
        result.is_ok()
    });
}

#[test]
fn only_derived_identities_count_as_devnet_keys() {
    let identity = NodeSecrets::derive_devnet(NodeIndex(3), &[]).get_identity();
    assert!(is_devnet_identity(NodeIndex(3), &identity));
    assert!(!is_devnet_identity(NodeIndex(3), &NodeSecrets::generate(0).get_identity()));
}
