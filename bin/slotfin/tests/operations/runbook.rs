//! The runbook's steps for a joining node, its observers and a leaked key.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use slotfin_crypto::NodeSecrets;

use crate::{
    fixture_network::FixtureNetwork,
    support::{ChildGuard, wait_until},
};

const GENESIS: &str = "--genesis genesis.json";
const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

/// The runbook's first code span that starts with `prefix`, without the program's name.
fn find_runbook_command(prefix: &str) -> &'static str {
    let span = RUNBOOK.split('`').find(|span| span.starts_with(prefix)).unwrap();
    span.trim_start_matches("slotfin ")
}

/// `north` alone is a quorum. A change with a higher `expiry_hours` replaces the pending one.
fn submit_approved_change(network: &FixtureNetwork, flags: &str, expiry_hours: u32) {
    let _ = fs::remove_file(network.get_directory().join("change.json"));
    let expiry = format!("--expires-in-hours {expiry_hours}");
    network.expect_success(&format!("change propose {GENESIS} {flags} {expiry} @north"));
    network.expect_success(&format!(
        "change approve change.json {GENESIS} --key north.key.json @north"
    ));
    network.expect_success("change submit change.json @north");
}

/// Each entry of `signers` has a node's name and the name of its key file.
fn complete_change(network: &FixtureNetwork, signers: &[(&str, &str)]) {
    for (name, key_name) in signers {
        wait_until(|| fetch_pending_change(network, name)["next_node_index"].is_u64());
        network.wait_until_ready(name);
        let key = format!("--key {key_name}.key.json");
        network.expect_success(&format!("change accept change.json {GENESIS} {key} @{name}"));
    }
    network.expect_success("change submit change.json --wait @north");
}

fn fetch_pending_change(network: &FixtureNetwork, name: &str) -> Value {
    network.fetch_route(name, "/v1/validators")["pending_change"].take()
}

fn generate_node_keys(network: &FixtureNetwork, name: &str) -> Value {
    let command = find_runbook_command("slotfin keygen node east").replace("east", name);
    network.expect_success(&command.replace("HOST:PORT", &network.get_addresses("east")[1]))
}

fn pay_through(network: &FixtureNetwork, name: &str) {
    let recipient = network.read_json("receipt.json")["payment"]["recipient"].take();
    let payment = format!("--to {} --amount 7", recipient.as_str().unwrap());
    network.expect_success(&format!("pay --key-file payer.wallet.json {payment} --wait @{name}"));
}

/// Waits until `east` has the pending change of `north`, and `expected_index` in it.
#[track_caller]
fn wait_for_index(network: &FixtureNetwork, east: &mut ChildGuard, expected_index: Option<u64>) {
    let expected_id = fetch_pending_change(network, "north")["id"].take();
    assert!(expected_id.is_string());
    wait_until(|| {
        assert_eq!(east.0.try_wait().unwrap(), None, "the joiner exited");
        let pending = fetch_pending_change(network, "east");
        pending["id"] == expected_id && pending["next_node_index"].as_u64() == expected_index
    });
}

#[test]
fn a_joiner_follows_each_replacement_change() {
    let network = &FixtureNetwork::new();
    let _north = network.start_node("north", |_| ());
    ["east", "west", "central"].iter().for_each(|name| drop(generate_node_keys(network, name)));
    network.wait_until_ready("north");
    let mut east = network.start_node("east", |_| ());
    let format_flags = |names: [&str; 2]| names.map(|name| format!("--add {name}.public.json=1"));
    for (expiry_hours, names, expected_index) in
        [(1, ["east", "west"], 2), (2, ["west", "east"], 3)]
    {
        submit_approved_change(network, &format_flags(names).join(" "), expiry_hours);
        wait_for_index(network, &mut east, Some(expected_index));
    }
    submit_approved_change(network, &format_flags(["west", "central"]).join(" "), 3);
    complete_change(network, &[("north", "north")]);

    // Once it is admitted again, `east` learns from the handover that index 3 is another node's.
    submit_approved_change(network, "--add east.public.json=1000", 4);
    wait_for_index(network, &mut east, Some(4));
    complete_change(network, &[("north", "north"), ("east", "east")]);
    pay_through(network, "east");
    drop(east);
    let arguments = "backup copy --config north.toml --data-dir data/east";
    network.expect_output(arguments, 1, "it belongs to node 4");
}

#[test]
fn a_joiner_continues_after_its_binary_was_reinstalled() {
    let network = &FixtureNetwork::new();
    let _north = network.start_node("north", |_| ());
    generate_node_keys(network, "east");
    network.write_config("east", |_| ());
    let install_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = install_directory.path().join("slotfin");
    fs::hard_link(env!("CARGO_BIN_EXE_slotfin"), &program).unwrap();
    let mut east = ChildGuard::spawn(
        Command::new(&program)
            .args(["node", "--config", "east.toml", "--log-filter", "warn"])
            .current_dir(network.get_directory()),
    );
    wait_until(|| network.fetch_route("east", "/health/live")["status"] == "live");
    fs::remove_file(&program).unwrap();
    fs::write(&program, "another release").unwrap();

    network.wait_until_ready("north");
    submit_approved_change(network, "--add east.public.json=1", 1);
    wait_for_index(network, &mut east, Some(2));
    network.wait_until_ready("east");
}

#[test]
fn an_observer_without_a_quorum_of_the_new_set_is_unhealthy_until_it_lists_the_joiner() {
    let network = &FixtureNetwork::new();
    let shop_secrets = NodeSecrets::read_file(&network.get_directory().join("shop.key.json"));
    let observers = json!([shop_secrets.unwrap().get_identity()]);
    let admit_shop = |config: &mut Value| config["network"]["observers"] = observers.clone();
    let _north = network.start_node("north", admit_shop);
    let shop = network.start_node("shop", |_| ());
    network.wait_until_ready("shop");

    let identity = generate_node_keys(network, "east")["identity"].take();
    let flags = find_runbook_command("--add east").replace("STAKE", "1000");
    submit_approved_change(network, &flags, 1);
    let _east = network.start_node("east", admit_shop);
    complete_change(network, &[("north", "north"), ("east", "east")]);
    wait_until(|| network.fetch_route("shop", "/v1/status")["finalized"]["epoch"] == 1);

    assert_eq!(network.fetch_route("shop", "/health")["error"]["code"], "no_finality");
    let diagnosis = network.fetch_route("shop", "/v1/status")["diagnosis"].take();
    assert_eq!(diagnosis["code"], "no_quorum_connected");
    network.expect_output("status @shop", 1, "network.peers");

    let entry = json!({ "identity": identity, "address": network.get_addresses("east")[1] });
    network.write_config("shop", |config| {
        config["network"]["peers"].as_array_mut().unwrap().push(entry);
    });
    shop.send_signal(Signal::HUP);
    network.wait_until_ready("shop");
    pay_through(network, "shop");
}

#[test]
fn a_node_keeps_its_validator_count_when_its_leaked_key_is_replaced() {
    let network = &FixtureNetwork::new();
    let north = network.start_node("north", |_| ());
    network.wait_until_ready("north");
    let fetch_member =
        || network.fetch_route("north", "/v1/validators")["current_set"]["nodes"][0].take();
    let (validator_count, address) = (3, &network.get_addresses("north")[1]);
    assert_eq!(fetch_member()["validator_count"], validator_count);

    let keygen = (find_runbook_command("slotfin keygen node north-2")
        .replace("HOST:PORT", address))
    .replace("COUNT", &validator_count.to_string());
    let identity = network.expect_success(&keygen)["identity"].take();
    let operator_key =
        network.expect_success(find_runbook_command("slotfin keygen operator"))["operator_key"]
            .take();
    network.expect_success(&format!("keygen node small --address {address}"));
    let propose = format!("change propose {GENESIS} --rotate north=small.public.json @north");
    network.expect_output(&propose, 1, "--validators 3");
    network.expect_success(&format!("{propose} --allow-fewer-validators"));

    let flags = [find_runbook_command("--rotate"), find_runbook_command("--operator-key")];
    submit_approved_change(network, &flags.join(" "), 1);
    network.write_config("north", |config| config["next_key_file"] = json!("north-2.key.json"));
    north.send_signal(Signal::HUP);
    complete_change(network, &[("north", "north-2")]);
    network.write_config("north", |config| config["key_file"] = json!("north-2.key.json"));
    fs::remove_file(network.get_directory().join("north.key.json")).unwrap();
    north.send_signal(Signal::HUP);
    pay_through(network, "north");
    let member = fetch_member();
    assert_eq!(
        ["identity", "operator_key", "validator_count"].map(|field| &member[field]),
        [&identity, &operator_key, &json!(validator_count)]
    );
}

#[test]
fn a_block_that_no_node_has_does_not_prevent_a_change() {
    let network = &FixtureNetwork::new();
    let block_path = "data/north/blocks/00000000/000000000001.block";
    fs::remove_file(network.get_directory().join(block_path)).unwrap();
    let _north = network.start_node("north", |_| ());
    network.wait_until_ready("north");
    submit_approved_change(network, "--set max_block_payments=5000", 1);
    wait_until(|| {
        network.fetch_route("north", "/v1/blocks/1");
        network.fetch_route("north", "/v1/status")["sync_progress"].is_object()
            && fetch_pending_change(network, "north")["next_node_index"].is_u64()
    });
    let accept = format!("change accept change.json {GENESIS} --key north.key.json @north");
    network.expect_output(&accept, 1, "pass --allow-missing-history if no node has them");
    network.expect_success(&format!("{accept} --allow-missing-history"));
    network.expect_success("change submit change.json --wait @north");
}
