//! Follows the runbook's changes of the validator set, on the chain that the first release created.

use std::{fs, path::Path};

use rustix::process::Signal;
use serde_json::{Value, json};
use slotfin_testkit::history::AuditEntry;
use slotfin_types::{Epoch, Slot};

use crate::{
    fixture_network::FixtureNetwork,
    support::{ChildGuard, wait_for_value, wait_until},
};

const GENESIS: &str = "--genesis genesis.json";

fn find_first_vote_slot(network: &FixtureNetwork, name: &str, epoch: Epoch) -> Option<Slot> {
    let log = fs::read_to_string(network.get_directory().join(format!("{name}.jsonl"))).ok()?;
    log.lines().find_map(|line| match serde_json::from_str(line).ok()? {
        AuditEntry::Vote { slot, target_round, .. } if target_round.to_epoch() == epoch => {
            Some(slot)
        }
        _ => None,
    })
}

fn pay_and_save_receipt(network: &FixtureNetwork, file: &str) {
    let recipient = network.read_json("receipt.json")["payment"]["recipient"].take();
    let recipient = recipient.as_str().unwrap();
    let payment = format!("--key-file payer.wallet.json --to {recipient} --amount 7");
    let id = network.expect_success(&format!("pay {payment} --wait @east"))["id"].take();
    network.expect_success(&format!("receipt fetch {} --out {file} @east", id.as_str().unwrap()));
}

/// `change.json` gives node 0 the key of `north.operator.public.json`.
fn check_that_approve_requires_proven_keys(network: &FixtureNetwork) {
    let approve = format!("change approve edited.json {GENESIS} --key north.key.json");
    let original = network.read_json("change.json");
    let other_key = &network.expect_success("keygen operator other")["operator_key"];
    for edits_proof in [false, true] {
        let mut edited = original.clone();
        edited["change"]["nodes"][0]["operator_key"] = other_key.clone();
        if edits_proof {
            edited["operator_proofs"][0]["operator_key"] = other_key.clone();
        }
        network.write_file("edited.json", &edited);
        network.expect_output(&approve, 1, "has no proof that anybody holds it");
        assert_eq!(network.read_json("edited.json"), edited);
    }

    // Release 0.2.0 writes no proofs.
    let mut released = original.clone();
    released.as_object_mut().unwrap().remove("operator_proofs");
    network.write_file("edited.json", &released);
    network.expect_output(&approve, 1, "approve --operator-proof");
    network.expect_success(&format!("{approve} --operator-proof north.operator.public.json"));
    assert_eq!(network.read_json("edited.json")["operator_proofs"], original["operator_proofs"]);
}

/// Adds `east`, rotates the keys of `south`, and gives `north` an offline operator key.
fn submit_approved_change(network: &FixtureNetwork) {
    for (file, name) in [("east", "east"), ("south-2", "south")] {
        let address = &network.get_addresses(name)[1];
        network.expect_success(&format!("keygen node {file} --address {address} --validators 2"));
    }
    let key = network.expect_success("keygen operator north")["operator_key"].take();
    network.expect_success("keygen operator copy --from north.operator.json");
    let mut unproven = network.read_json("copy.operator.public.json");
    assert_eq!(unproven, network.read_json("north.operator.public.json"));
    unproven["operator_key"] = network.read_json("east.public.json")["identity"].take();
    network.write_file("unproven.json", &unproven);
    let propose = format!("change propose {GENESIS} @north");
    for (flags, expected_text) in [
        ("", "the change is empty"),
        (&format!("--operator-key 0={}", key.as_str().unwrap()), "operator's public file"),
        ("--operator-key 0=unproven.json", "proof_of_possession is not a signature"),
        ("--remove west", "no staying node has the name or index \"west\""),
        ("--add east.public.json=1", "at least 1 for each of its 2 validators"),
        ("--set max_unexpired_ids=1", "max_unexpired_ids is 1, expected at least 15000"),
        ("--set slot_count=1", "\"slot_count\" is unknown"),
    ] {
        network.expect_output(&format!("{propose} {flags}"), 1, expected_text);
    }
    let propose = format!(
        "{propose} --add east.public.json=1000 --rotate South=south-2.public.json \
         --operator-key 0=north.operator.public.json --set max_block_payments=5000"
    );
    network.expect_output(&propose, 0, "node 2 (east) will have a third of stake");
    network.expect_output(&propose, 1, "change.json exists");

    check_that_approve_requires_proven_keys(network);

    let approve = format!("change approve change.json {GENESIS} @north --key");
    network.expect_output(&format!("{approve} east.key.json"), 1, "no operator key in epoch 0");
    assert_eq!(network.expect_success(&format!("{approve} south.key.json"))["is_approved"], false);
    network.expect_output(
        "change submit change.json @north",
        1,
        "approvals hold stake 100 of 1000",
    );
    assert_eq!(network.expect_success(&format!("{approve} north.key.json"))["is_approved"], true);

    let mut edited = network.read_json("change.json");
    edited["change"]["nodes"][2]["validators"][0]["stake"] = json!("9000");
    network.write_file("edited.json", &edited);
    for command in [format!("show {GENESIS}"), "submit".into()] {
        let arguments = format!("change {command} edited.json @north");
        network.expect_output(&arguments, 1, "approvals has an invalid signature");
    }
    assert_eq!(network.expect_success("change submit change.json @north")["status"], "approved");
}

/// Waits until the node `name` can vote in the next epoch, and signs a copy of `change.json`.
fn accept_change(network: &FixtureNetwork, name: &str, key_name: &str) {
    let fetch_pending = || network.fetch_route(name, "/v1/validators")["pending_change"].take();
    wait_until(|| fetch_pending()["next_node_index"].is_u64());
    network.wait_until_ready(name);
    network.write_file(&format!("{name}.change"), &network.read_json("change.json"));
    network.expect_success(&format!(
        "change accept {name}.change {GENESIS} --key {key_name}.key.json @{name}"
    ));
}

fn check_first_epoch(network: &FixtureNetwork) {
    let [north_slot, east_slot] = ["north", "east"]
        .map(|name| wait_for_value(|| find_first_vote_slot(network, name, Epoch(1))));
    assert!(
        east_slot <= north_slot,
        "the joiner first voted in slot {east_slot}, not {north_slot}"
    );

    let validators = network.fetch_route("north", "/v1/validators");
    assert_eq!(validators["pending_change"], Value::Null);
    let shown = network.expect_success(&format!("change show change.json {GENESIS} @north"));
    assert_eq!(validators["current_set"], shown["next_set"]);
    assert_eq!(validators["current_set"]["parameters"]["max_block_payments"], 5000);
    let status = network.fetch_route("east", "/v1/status");
    let fields = ["epoch", "node_index", "node_count", "validator_count", "total_stake"];
    assert_eq!(json!(fields.map(|field| &status[field])), json!([1, 2, 3, 7, "2000"]));

    let handovers = network.fetch_route("north", "/v1/handovers");
    network.write_file("checkpoint.json", &handovers);
    assert_eq!(network.fetch_route("north", "/v1/handovers?from_epoch=1"), json!([]));
    let route = format!("/v1/blocks/{}", handovers[0]["header"]["height"]);
    let [block, header] = ["", "?payments=false"]
        .map(|query| network.fetch_route("north", &format!("{route}{query}")));
    assert_eq!(block["payment_count"], block["payments"].as_array().unwrap().len());
    assert_eq!(block["payment_count"], header["payment_count"]);
}

/// Starts a process at the peer address of `south`, which `east` dials.
fn start_clone(network: &FixtureNetwork, key_file: &str) -> ChildGuard {
    network.start_node("clone", |config| {
        config["key_file"] = json!(key_file);
        config["network"]["listen"] = json!(network.get_addresses("south")[1]);
    })
}

/// `south` is stopped, so only the process with its old key could give node 1 a session.
fn check_that_a_rotated_key_gets_no_session(network: &FixtureNetwork) {
    let fetch_status = |name| network.fetch_route(name, "/v1/status");
    let is_reachable = || {
        let response = network.fetch_route("north", "/v1/peers");
        let mut peers = response["peers"].as_array().unwrap().iter();
        peers.find(|peer| peer["node"] == 1).unwrap()["is_reachable"] == true
    };
    wait_until(|| !is_reachable());
    let _clone = start_clone(network, "south.key.json");
    let first_slot = wait_for_value(|| fetch_status("clone")["current_slot"].as_u64());
    wait_until(|| {
        let status = fetch_status("clone");
        assert!(!is_reachable());
        assert_eq!(status["finalized"]["height"], 0);
        status["current_slot"].as_u64() > Some(first_slot + 1)
    });
    assert_eq!(fs::read(network.get_directory().join("clone.jsonl")).unwrap(), b"");
}

/// The directory of the old key, which has no block, is started with only the new key.
fn check_that_a_new_key_rejoins(network: &FixtureNetwork) {
    let _clone = start_clone(network, "south-2.key.json");
    wait_for_value(|| find_first_vote_slot(network, "clone", Epoch(1)));
}

/// Removes `south`, whose key counts as lost. `north` approves without a node.
fn remove_lost_node(network: &FixtureNetwork) {
    fs::remove_file(network.get_directory().join("change.json")).unwrap();
    network.expect_success(&format!(
        "change propose {GENESIS} --remove south --stake east=9000 @east"
    ));
    let approve = format!("change approve change.json {GENESIS}");
    network.expect_output(&format!("{approve} --key north.key.json @east"), 1, "no operator key");
    network.expect_success(&format!("{approve} --key east.key.json @east"));
    let offline = format!("{approve} --key north.operator.json @south --retry-timeout-s 0");
    network.expect_output(&offline, 1, "needs --node or, offline, --checkpoint");
    network.expect_success(&format!("{offline} --checkpoint checkpoint.json"));
    network.expect_success("change submit change.json @north");
    accept_change(network, "east", "east");
    network.expect_success("change submit east.change --wait @east");
    network.expect_output("change submit north.change @east", 0, "is in effect");
    network.expect_output("change submit edited.json @east", 1, "has ended epoch 0");
}

fn check_receipts(network: &FixtureNetwork) {
    let verify = format!("receipt verify {GENESIS}");
    let verify_from_checkpoint = format!("{verify} --checkpoint checkpoint.json");
    network.expect_success(&format!("{verify} receipt.json"));
    network.expect_output(
        &format!("{verify_from_checkpoint} receipt.json"),
        1,
        "before the trusted",
    );
    for file in ["receipt-1.json", "receipt-2.json"] {
        network.expect_success(&format!("{verify} {file}"));
        let mut receipt = network.read_json(file);
        receipt["handovers"].as_array_mut().unwrap().remove(0);
        network.write_file("short.json", &receipt);
        network.expect_output(&format!("{verify} short.json"), 1, "the one that ends epoch 0");
        network.expect_success(&format!("{verify_from_checkpoint} short.json"));
    }
}

/// `old-south` holds the pending change that rotates the key, and no handover.
fn check_that_a_new_key_opens_an_older_backup(network: &FixtureNetwork) {
    network.expect_success("restore old-south --config clone.toml --data-dir restored-south");
    let _clone = network.start_node("clone", |config| {
        config["key_file"] = json!("south-2.key.json");
        config["data_dir"] = json!("restored-south");
        config["network"]["listen"] = json!(network.get_addresses("south")[1]);
    });
    network.wait_until_ready("clone");
}

/// Moves the stopped `east`, which genesis does not list, to other directories.
fn check_offline_commands(network: &FixtureNetwork) {
    network.expect_success("restore backup --config east.toml --data-dir restored");
    for flags in ["--config north.toml", "--config east.toml --data-dir restored"] {
        assert_eq!(network.expect_success(&format!("verify-data {flags}"))["defects"], json!([]));
    }
    let arguments = "restore backup --config north.toml --data-dir other";
    network.expect_output(arguments, 1, "it belongs to node 2");
    network.expect_output("watermarks export marks.json --config east.toml", 0, "");
    let import = "watermarks import marks.json --data-dir moved --config";
    network.expect_output(&format!("{import} east.toml"), 1, "set checkpoint_file");
    network.write_config("east", |config| config["checkpoint_file"] = json!("checkpoint.json"));
    network.expect_output(&format!("{import} east.toml"), 1, "the latest known epoch is 1");
    network.write_file("checkpoint.json", &network.read_json("receipt-2.json")["handovers"]);
    network.expect_output(&format!("{import} east.toml"), 0, "stored watermarks");

    network.write_file("data/north/epochs/000000000000.handover", &"damaged");
    network.expect_output("verify-data --config north.toml", 1, "000000000000.handover");
}

/// The files of `fixtures/epochs`, which the TypeScript client's tests read too.
const FIXTURE_FILES: [&str; 4] =
    ["checkpoint.json", "receipt-1.json", "receipt-2.json", "east.key.json"];

fn copy_fixture_files(source: &Path, destination: &Path) {
    for file in FIXTURE_FILES {
        fs::copy(source.join(file), destination.join(file)).unwrap();
    }
}

/// If `SLOTFIN_FIXTURE_DIRECTORY` is set, that directory receives `FIXTURE_FILES`.
#[test]
fn a_version_1_chain_takes_two_changes_without_a_restart() {
    let network = &FixtureNetwork::new();
    let [north, south] = ["north", "south"].map(|name| network.start_node(name, |_| ()));
    network.wait_until_ready("north");
    submit_approved_change(network);

    let east = network.start_node("east", |_| ());
    wait_until(|| network.fetch_route("south", "/v1/validators")["pending_change"].is_object());
    network.expect_success("backup old-south --config south.toml");
    let arguments = format!("change accept change.json {GENESIS} --key south-2.key.json @south");
    network.expect_output(&arguments, 1, "does not hold the next keys of node 1");
    network.write_config("south", |config| config["next_key_file"] = json!("south-2.key.json"));
    south.send_signal(Signal::HUP);
    for (name, key_name) in [("north", "north"), ("south", "south-2"), ("east", "east")] {
        accept_change(network, name, key_name);
    }
    network.expect_output("change submit east.change --wait @north", 1, "too few acceptances");
    network.expect_success("change submit east.change south.change north.change --wait @north");
    check_first_epoch(network);
    pay_and_save_receipt(network, "receipt-1.json");
    wait_for_value(|| find_first_vote_slot(network, "south", Epoch(1)));

    drop(south);
    check_that_a_rotated_key_gets_no_session(network);
    check_that_a_new_key_rejoins(network);
    check_that_a_new_key_opens_an_older_backup(network);
    remove_lost_node(network);
    pay_and_save_receipt(network, "receipt-2.json");
    network.expect_success("backup backup --config east.toml");

    drop((north, east));
    if let Some(directory) = std::env::var_os("SLOTFIN_FIXTURE_DIRECTORY") {
        copy_fixture_files(network.get_directory(), directory.as_ref());
    }
    check_receipts(network);
    check_offline_commands(network);
}

#[test]
fn the_committed_receipts_of_later_epochs_verify() {
    let network = FixtureNetwork::new();
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/epochs");
    copy_fixture_files(&directory, network.get_directory());
    check_receipts(&network);
}

#[test]
fn sighup_reopens_the_audit_log_and_reloads_observers_and_addresses() {
    let network = &FixtureNetwork::new();
    let north = network.start_node("north", |_| ());
    let shop = network.start_node("shop", |config| {
        config["network"]["peers"][0]["address"] = json!(network.get_addresses("east")[1]);
    });
    let first_slot = wait_for_value(|| find_first_vote_slot(network, "north", Epoch(0)));
    wait_until(|| network.fetch_route("shop", "/health")["error"]["code"] == "syncing");

    let [path, rotated_path] =
        ["north.jsonl", "old.jsonl"].map(|file| network.get_directory().join(file));
    fs::rename(&path, rotated_path).unwrap();
    network.write_file("north.toml", &"an invalid file");
    north.send_signal(Signal::HUP);
    assert!(wait_for_value(|| find_first_vote_slot(network, "north", Epoch(0))) >= first_slot);

    let shop_secrets =
        slotfin_crypto::NodeSecrets::read_file(&path.with_file_name("shop.key.json"));
    let observers = json!([shop_secrets.unwrap().get_identity()]);
    network.write_config("north", |config| config["network"]["observers"] = observers);
    network.write_config("shop", |_| ());
    [&north, &shop].iter().for_each(|node| node.send_signal(Signal::HUP));
    network.wait_until_ready("shop");
}
