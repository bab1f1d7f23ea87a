//! Files written by the first release (commit eacad40) open whole. Never regenerate
//! `fixtures/version-1`: a new format version gets a directory of its own.
#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod support;

use std::fs::{self, File};

use serde_json::json;
use slotfin_crypto::{NodeSecrets, verify_identity_signature};
use slotfin_testkit::reserve_ports;
use slotfin_types::ChangeSignature;
use support::{
    ChildGuard, assert_output, copy_fixture, create_command, fetch_json, read_json,
    run_json_command, wait_until,
};

const CHAIN_ID: &str = "4c4ecb94b0a14eb2117fda51041276b68fd4f7775575ed06b6161132c83db3ac";

#[test]
fn offline_commands_read_every_version_1_file() {
    let fixture = copy_fixture();
    let directory = fixture.path();
    let report = run_json_command(directory, "verify-data --config north.toml");
    let expected = json!({
        "finalized_height": 5, "block_count": 5, "payment_count": 4, "proof_count": 5,
        "snapshot_heights": [4], "intake_payment_count": 5, "missing_ranges": [], "defects": [],
        "watermarks": {
            "source_round": 10, "target_round": 11, "proposal_slot": 5, "open_slot": null,
        },
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(report[field], *value, "{field}");
    }
    let watermarks = "source round 10, target round 11, proposal slot 5";
    // A version 1 directory does not record its node, so its export must be safe for any key.
    let genesis_time_ms =
        read_json(directory.join("genesis.json"))["genesis_time_ms"].as_u64().unwrap();
    let time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let current_slot = (time_ms - genesis_time_ms) / 4_000;
    for name in ["north", "south"] {
        let export =
            format!("watermarks export {name}.json --data-dir data/north --config {name}.toml");
        assert_output(directory, &export, 0, watermarks);
        let record = &read_json(directory.join(format!("{name}.json")))["data"][0];
        let parse_number =
            |path| record.pointer(path).unwrap().as_str().unwrap().parse::<u64>().unwrap();
        assert!(parse_number("/signed_attestations/0/target_epoch") > 2 * current_slot);
        assert!(parse_number("/signed_blocks/0/slot") >= current_slot);
    }
    run_json_command(directory, "receipt verify receipt.json --genesis genesis.json");
    for name in ["south.key.json", "shop.key.json"] {
        NodeSecrets::read_file(&directory.join(name)).unwrap();
    }
    let audit_command = format!(
        "genesis north.public.json=900 south.public.json=100 --balances balances.csv --out audit \
         --protocol-version 5 --genesis-time-ms {}",
        read_json(directory.join("genesis.json"))["genesis_time_ms"]
    );
    assert_eq!(run_json_command(directory, &audit_command)["chain_id"], CHAIN_ID);
}

#[test]
fn a_node_continues_a_version_1_chain_without_an_operator() {
    let fixture = copy_fixture();
    let directory = fixture.path();
    let ports = reserve_ports(None, 3).unwrap();
    let mut config = fs::read_to_string(directory.join("north.toml")).unwrap();
    for (fixture_port, reserved) in [":28310\"", ":29310\"", ":29311\""].iter().zip(&ports) {
        config = config.replace(fixture_port, &format!(":{}\"", reserved.port));
    }
    fs::write(directory.join("north.toml"), config).unwrap();
    let log_file = File::create(directory.join("north.log")).unwrap();
    let mut command = create_command(directory, "node --config north.toml");
    let _node = ChildGuard::spawn(command.env_remove("SLOTFIN_LOG").stderr(log_file));
    let url = format!("http://127.0.0.1:{}", ports[0].port);
    let fetch_route = |route: &str| fetch_json(&format!("{url}{route}"), None).unwrap_or_default();
    wait_until(|| fetch_route("/v1/status")["sync_state"] == "ready");
    let log = fs::read_to_string(directory.join("north.log")).unwrap();
    assert!(log.contains("snapshot_height=4 state_height=5"), "{log}");

    let receipt = read_json(directory.join("receipt.json"));
    let (id, payee) = (receipt["id"].as_str().unwrap(), &receipt["payment"]["recipient"]);
    assert_eq!(fetch_route(&format!("/v1/payments/{id}"))["status"], "finalized");
    assert_output(directory, &format!("receipt fetch {id} --out new.json --node {url}"), 0, "");
    assert_eq!(read_json(directory.join("new.json")), receipt);
    let payment = format!("--key-file payer.wallet.json --to {}", payee.as_str().unwrap());
    run_json_command(directory, &format!("pay {payment} --amount 600000 --wait --node {url}"));
    let arguments = format!("balance --key-file payee.wallet.json --node {url}");
    assert_eq!(run_json_command(directory, &arguments)["balance"], "604321");
}

/// The TypeScript verifier is tested on the same vectors.
#[test]
fn the_validity_of_an_approval_does_not_depend_on_the_platform() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/identity-signatures.json");
    for vector in read_json(path).as_array().unwrap() {
        let key = serde_json::from_value(vector["key"].clone()).unwrap();
        let ChangeSignature(signature) =
            serde_json::from_value(vector["signature"].clone()).unwrap();
        let is_valid = verify_identity_signature(&key, &Default::default(), &signature);
        assert_eq!(vector["is_valid"], is_valid, "{}", vector["name"]);
    }
}
