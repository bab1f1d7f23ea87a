//! The commands that need no network, run as an operator runs them.
#![allow(clippy::unwrap_used)]

mod support;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use slotfin_crypto::NodeSecrets;
use slotfin_storage::*;
use slotfin_types::*;

const CONFIG: &str = r#"
genesis_file = "genesis.json"
accounts_file = "accounts.bin"
key_file = "key.json"
data_dir = "data"
"#;

/// Writes the files of a node that has signed and finalized one block.
fn create_node(root: &Path) -> DataDirectory {
    let secrets = NodeSecrets::derive_devnet(NodeIndex(0), &[ValidatorIndex(0)]);
    let mut genesis = Genesis::without_keys(1, [(NodeIndex(0), 1)]);
    genesis.nodes[0].identity = secrets.get_identity();
    let validator = &mut genesis.validators[0];
    (validator.public_key, validator.proof_of_possession) = secrets.compute_public_keys()[0];
    secrets.write_file(&root.join("key.json")).unwrap();
    fs::write(root.join("genesis.json"), serde_json::to_string(&genesis).unwrap()).unwrap();
    fs::write(root.join("node.toml"), CONFIG).unwrap();

    let spec = ChainSpec::new(genesis).unwrap();
    let directory = DataDirectory::open(Arc::new(RealDisk::new(root.join("data"))), &spec).unwrap();
    let header = BlockHeader {
        slot: Slot(3),
        height: Height(1),
        parent_root: spec.genesis_header.compute_root(),
        payments_root: merkle::compute_root(Vec::new()),
        ..BlockHeader::default()
    };
    let checkpoint = Checkpoint { round: Round(6), root: header.compute_root() };
    let vote = Vote { source: checkpoint, target: Checkpoint { round: Round(7), ..checkpoint } };
    let pieces = vec![secrets.sign_votes(&spec, NodeIndex(0), vote).into_inner()];
    let finality =
        CertifiedCheckpoint { checkpoint, certificate: Arc::new(Certificate { pieces }) };
    let block = Arc::new(Block { header, ..Block::default() });
    ChainStore::open(&directory).unwrap().0.finalize(&finality, &[block]).unwrap();
    let watermarks = Watermarks {
        source_round: Round(6),
        target_round: Round(7),
        proposal_slot: Slot(3),
        open_slot: None,
    };
    WatermarkFile::open(&directory).unwrap().save(watermarks).unwrap();
    directory
}

#[test]
fn a_closed_standard_output_ends_a_command_quietly() {
    let root = tempfile::tempdir().unwrap();
    drop(create_node(root.path()));
    for arguments in [
        "simulate --random --seed 1 --print-scenario",
        "plan --validators 16 --provers 4",
        "verify-data --config node.toml",
        "watermarks export --config node.toml",
        "devnet --prepare-only --nodes 1 --validators 1 --wallets 2",
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = support::create_command(root.path(), arguments);
        let (code, text) = support::run_command(command.stdout(writer));
        assert_eq!(code, Some(141), "{arguments}: {text}");
        assert!(!text.contains("error") && !text.contains("pipe"), "{arguments}: {text}");
    }
}

#[test]
fn an_operator_verifies_a_node_and_moves_its_watermarks() {
    let root = tempfile::tempdir().unwrap();
    let assert_command = |arguments: &str, exit_code: i32, expected: &str| {
        let arguments = format!("{arguments} --config node.toml");
        support::assert_output(root.path(), &arguments, exit_code, expected);
    };
    let running_node = create_node(root.path());
    running_node.bind_to_node(Some(NodeIndex(0))).unwrap();
    assert_command("watermarks export", 1, "in use by another process");
    assert_command("verify-data", 1, "in use by another process");
    drop(running_node);

    let stored = "source round 6, target round 7, proposal slot 3";
    assert_command("watermarks export export.json", 0, stored);
    assert_command("watermarks export export.json", 0, stored);
    assert_command("watermarks export key.json", 1, "it is not overwritten");
    assert_command("watermarks export --data-dir new", 1, "cannot open new");
    assert_command("watermarks import export.json --data-dir new", 0, stored);
    let export = fs::read_to_string(root.path().join("export.json")).unwrap();
    fs::write(root.path().join("older.json"), export.replace("\"7\"", "\"2\"")).unwrap();
    assert_command("watermarks import older.json --data-dir new", 0, stored);
    let mut merged = support::read_json(root.path().join("export.json"));
    let mut other_record = merged["data"][0].clone();
    other_record["pubkey"] = format!("0x{}", BlsPublicKey::default()).into();
    merged["data"].as_array_mut().unwrap().push(other_record);
    fs::write(root.path().join("merged.json"), merged.to_string()).unwrap();
    assert_command("watermarks import merged.json --data-dir new", 0, stored);
    assert_command("watermarks export merged.json", 1, "it is not overwritten");
    fs::write(root.path().join("future.json"), export.replace("\"7\"", "\"4000000000\"")).unwrap();
    assert_command("watermarks import future.json", 1, "slot 2000000000");

    assert_command("verify-data", 0, "1 blocks, 0 payments, 1 finality proofs");
    fs::write(root.path().join("data/blocks/00000000/000000000001.block"), "corrupt").unwrap();
    assert_command("verify-data --json", 1, "000000000001.block");
}

#[test]
fn the_output_of_a_search_is_a_scenario_file() {
    let root = tempfile::tempdir().unwrap();
    let arguments = "simulate --search --seeds 0..2 --runs-per-seed 3 --nodes 4 --validators 4";
    let output = support::create_command(root.path(), arguments).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("# 6 runs in"), "{output:?}");
    std::fs::write(root.path().join("worst.toml"), output.stdout).unwrap();
    let mut command = support::create_command(root.path(), "simulate worst.toml");
    let (code, text) = support::run_command(&mut command);
    assert!(code == Some(0) && text.contains("PASSED: \"search-"), "{text}");
}

/// Runs `slotfin` under `strace`. Returns the paths that it has created or renamed, and those among
/// them whose directory it has not fsynced afterwards.
fn trace_new_entries(root: &Path, arguments: &str) -> [BTreeSet<PathBuf>; 2] {
    let trace_file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new("strace");
    command.args(["--follow-forks", "--decode-fds=path", "--successful-only"]);
    command.arg("--trace=/^(open|mkdir|rename|link|fsync)").arg("--output").arg(trace_file.path());
    command.arg(env!("CARGO_BIN_EXE_slotfin")).args(arguments.split(' ')).current_dir(root);
    let (code, text) = support::run_command(&mut command);
    assert_eq!(code, Some(0), "{arguments}: {text}");

    let [mut new_paths, mut unsynced_paths] = [BTreeSet::new(), BTreeSet::<PathBuf>::new()];
    for line in fs::read_to_string(trace_file.path()).unwrap().lines() {
        if line.contains(" fsync(") {
            let directory = Path::new(line.split(['<', '>']).nth(1).unwrap());
            unsynced_paths.retain(|path| path.parent() != Some(directory));
        } else if let Some(last_path) = line.rsplit('"').nth(1)
            && (!line.contains(" open") || line.contains("O_CREAT"))
            // Temporary files no longer exist.
            && let Ok(path) = root.join(last_path).canonicalize()
        {
            new_paths.insert(path.clone());
            unsynced_paths.insert(path);
        }
    }
    [new_paths, unsynced_paths]
}

#[test]
fn a_power_loss_removes_no_file_that_a_command_has_reported_as_written() {
    let directory = tempfile::tempdir().unwrap();
    let root = &directory.path().canonicalize().unwrap();
    create_node(root).bind_to_node(Some(NodeIndex(0))).unwrap();
    let account = slotfin_crypto::WalletKey::derive_devnet(0).get_account();
    fs::write(root.join("balances.csv"), format!("account,balance\n{account},1\n")).unwrap();
    let mut failures = Vec::new();
    for (arguments, expected_path) in [
        ("watermarks export export.json --config node.toml", "export.json"),
        // This replaces the file.
        ("watermarks export export.json --config node.toml", "export.json"),
        ("backup backups/first --config node.toml", "backups/first"),
        ("keygen wallet shop --out wallets/new", "wallets/new/shop.wallet.json"),
        ("keygen node north --address 127.0.0.1:1 --validators 1", "north.public.json"),
        ("genesis north.public.json=1 --balances balances.csv --out a/b", "a/b/genesis.json"),
        ("devnet --prepare-only --nodes 1 --validators 1 --wallets 2", "devnet/genesis.json"),
    ] {
        let [new_paths, unsynced_paths] = trace_new_entries(root, arguments);
        assert!(new_paths.contains(&root.join(expected_path)), "{arguments}: {new_paths:?}");
        failures.extend(unsynced_paths.into_iter().map(|path| (arguments, path)));
    }
    assert_eq!(failures, []);
}
