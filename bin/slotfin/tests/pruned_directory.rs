//! The pruned data directories and backups of each release open whole. Never regenerate
//! `fixtures/*-pruned.tar.gz`.
#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod support;

use std::{fs, process::Command};

use serde_json::json;
use slotfin_testkit::reserve_ports;
use support::{
    ChildGuard, assert_output, create_command, fetch_json, read_json, run_json_command, wait_until,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const BLOCK_COUNT: u64 = 152;

struct Fixture {
    commit: &'static str,
    tip_height: u64,
    epoch: u64,
}

const COMMIT_EACAD40: Fixture = Fixture { commit: "eacad40", tip_height: 165, epoch: 0 };
const COMMIT_6266C6C: Fixture = Fixture { commit: "6266c6c", tip_height: 165, epoch: 1 };
const COMMIT_51DD9D3: Fixture = Fixture { commit: "51dd9d3", tip_height: 166, epoch: 1 };
const COMMIT_353A9C9: Fixture = Fixture { commit: "353a9c9", tip_height: 166, epoch: 1 };

fn continue_chain(Fixture { commit, tip_height, epoch }: Fixture, is_restored: bool) {
    let archive_path = format!("{FIXTURE_DIRECTORY}/{commit}-pruned.tar.gz");
    let (temporary_directory, ports) =
        (tempfile::tempdir().unwrap(), reserve_ports(None, 2).unwrap());
    let directory = temporary_directory.path();
    let status = Command::new("tar").args(["-xzf", &archive_path]).current_dir(directory).status();
    assert!(status.unwrap().success());
    let data_directory = if is_restored { "restored" } else { "data/north" };
    let [api_address, peer_address] =
        [0, 1].map(|index| format!("127.0.0.1:{}", ports[index].port));
    let config = json!({
        "genesis_file": "genesis.json", "accounts_file": "accounts.bin",
        "key_file": "north.key.json", "data_dir": data_directory,
        "api": { "listen": api_address, "account_index": true },
        "network": { "listen": peer_address }, "chain": { "retained_blocks": 151 },
    });
    fs::write(directory.join("north.toml"), toml::to_string(&config).unwrap()).unwrap();
    let run_command = |arguments: &str| run_json_command(directory, arguments);
    if is_restored {
        run_command("restore backup --config north.toml");
    }
    let report = run_command("verify-data --config north.toml");
    let expected = json!({
        "finalized_height": tip_height, "block_count": BLOCK_COUNT,
        "payment_count": 1, "missing_ranges": [], "defects": [],
    });
    assert_eq!(report["watermarks"]["open_slot"], json!(null));
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(report[field], *value, "{field} in {report}");
    }

    // The node detects that its files are copies, and it has no peer.
    let root = report["finalized_root"].as_str().unwrap();
    assert_output(directory, &format!("accept-checkpoint {root} --config north.toml"), 0, "");
    let _node = ChildGuard::spawn(&mut create_command(
        directory,
        "node --config north.toml --log-filter warn",
    ));
    let fetch_route = |route: &str| {
        fetch_json(&format!("http://{api_address}/v1/{route}"), None).unwrap_or_default()
    };
    wait_until(|| {
        let status = fetch_route("status");
        status["sync_state"] == "ready"
            && status["first_retained_height"].as_u64() > Some(tip_height + 1 - BLOCK_COUNT)
    });
    assert_eq!(fetch_route("status")["epoch"], epoch);
    assert_eq!(fetch_route("blocks/1")["error"]["code"], "pruned");
    let receipt = read_json(directory.join("receipt.json"));
    let [id, payee] =
        [&receipt["id"], &receipt["payment"]["recipient"]].map(|text| text.as_str().unwrap());
    run_command(&format!("receipt fetch {id} --out fetched.json --node {api_address}"));
    for file in ["pruned-receipt.json", "receipt.json", "fetched.json"] {
        run_command(&format!("receipt verify {file} --genesis genesis.json"));
    }
    let statement_route = format!("accounts/{payee}/payments?from_height={}", tip_height - 10);
    wait_until(|| fetch_route(&statement_route)["payments"][0]["id"] == id);
    let payment = format!("--key-file payer.wallet.json --to {payee} --amount 300");
    run_command(&format!("pay {payment} --wait --node {api_address}"));
    assert_eq!(run_command(&format!("balance {payee} --node {api_address}"))["balance"], "321");
    let report = run_command("backup upgraded --config north.toml");
    assert!(report["watermarks"]["open_slot"].is_u64(), "{report}");
}

#[test]
fn a_node_continues_a_pruned_directory() {
    continue_chain(COMMIT_51DD9D3, false);
}

#[test]
fn a_node_continues_the_backup_of_a_pruned_directory() {
    continue_chain(COMMIT_51DD9D3, true);
}

#[test]
fn a_node_continues_a_pruned_directory_of_commit_eacad40() {
    continue_chain(COMMIT_EACAD40, false);
}

#[test]
fn a_node_continues_a_pruned_directory_of_commit_6266c6c() {
    continue_chain(COMMIT_6266C6C, false);
}

#[test]
fn a_node_continues_a_pruned_backup_of_commit_6266c6c() {
    continue_chain(COMMIT_6266C6C, true);
}

#[test]
fn a_node_continues_a_pruned_directory_of_commit_353a9c9() {
    // The node finalized one more block after its backup.
    continue_chain(Fixture { tip_height: 167, ..COMMIT_353A9C9 }, false);
}

#[test]
fn a_node_continues_a_pruned_backup_of_commit_353a9c9() {
    continue_chain(COMMIT_353A9C9, true);
}
