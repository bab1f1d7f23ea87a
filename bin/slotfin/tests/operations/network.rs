//! Four operators and an observer: payments, a node's move, and receipts with all nodes stopped.

use std::sync::{Arc, Mutex, OnceLock};

use axum::http::StatusCode;
use serde_json::json;

use crate::{
    proxy::{Proxy, Request},
    support::{ChildGuard, fetch_json, wait_until},
    workspace::{GENESIS_COMMAND, OPERATORS, Workspace},
};

pub const OBSERVER_INDEX: usize = OPERATORS.len();
/// Long enough for nodes to become ready on a busy machine.
pub const RETRY_FLAG: &str = "--retry-timeout-s 180";

pub fn start_network(workspace: &Workspace) -> Vec<ChildGuard> {
    workspace.expect_success(&format!("{GENESIS_COMMAND} --out network"));
    let identity = workspace.get_field("keygen observer shop --out network", "identity");
    let format_listen = |index| format!("listen = {:?}", workspace.get_peer_address(index));
    let config = workspace.read_file("network/north.toml").replace("north", "shop");
    workspace.write_file(
        "network/shop.toml",
        &config.replace(&format_listen(0), &format_listen(OBSERVER_INDEX)),
    );
    for name in OPERATORS {
        let [source, destination] = [".", "network"]
            .map(|directory| workspace.resolve_path(&format!("{directory}/{name}.key.json")));
        std::fs::rename(source, destination).unwrap();
        let file = format!("network/{name}.toml");
        let config = workspace
            .read_file(&file)
            .replace("observers = []", &format!("observers = [{identity:?}]"));
        workspace.write_file(&file, &config);
        workspace.run_without_json(&format!("accept-checkpoint genesis --config {file}"));
    }
    let names = OPERATORS.into_iter().chain(["shop"]);
    names.enumerate().map(|(index, name)| workspace.start_node(name, index)).collect()
}

/// Moves node 0, which is stopped, to an empty data directory and `address`.
fn move_node(workspace: &Workspace, address: &str) -> ChildGuard {
    let file = "network/north.toml";
    workspace.run_without_json(&format!("watermarks export watermarks.json --config {file}"));
    let config = workspace.read_file(file).replace("data/north", "data/moved");
    workspace.write_file(file, &config.replace(&workspace.get_peer_address(0), address));
    workspace.run_without_json(&format!("watermarks import watermarks.json --config {file}"));
    workspace.start_node("north", 0)
}

/// Writes the receipts `paid.json` and `declined.json`, and returns the id of the first.
fn make_payments(workspace: &Workspace, recipient: &str) -> String {
    let node_flags = format!("--node {} {RETRY_FLAG}", workspace.get_api_address(OBSERVER_INDEX));
    let get_balance =
        || workspace.get_field(&format!("balance {recipient} {node_flags}"), "balance");
    assert_eq!(get_balance(), "0");
    let pay = format!("pay --key-file payer.wallet.json --to {recipient} {node_flags}");
    let expiry_slot =
        workspace.expect_success(&format!("status {node_flags}"))["current_slot"].as_u64().unwrap()
            + 100;
    let repeatable =
        format!("{pay} --amount 1250 --wait --reference {:032} --expiry-slot {expiry_slot}", 1);
    let paid_id = workspace.get_field(&repeatable, "id");
    assert_eq!(workspace.get_field(&repeatable, "status"), "finalized");
    assert_eq!(get_balance(), "1250");
    assert_eq!(
        workspace.expect_error(&format!("{pay} --amount 1000000"), "not accepted")["code"],
        "insufficient_funds"
    );

    // Both are admitted before either is finalized, and the balance covers only one.
    let ids = [(); 2].map(|()| workspace.get_field(&format!("{pay} --amount 600000"), "id"));
    let declined_ids: Vec<_> = (ids.iter())
        .filter(|id| {
            workspace.run_command(&format!("status {id} --wait {node_flags}")).status.code()
                == Some(1)
        })
        .collect();
    let [declined_id] = declined_ids[..] else {
        panic!("declined_ids is {declined_ids:?}, expected one id")
    };
    for (id, file) in [(&paid_id, "paid.json"), (declined_id, "declined.json")] {
        workspace.expect_success(&format!("receipt fetch {id} --out {file} {node_flags}"));
    }

    let unsent_id = format!("{expiry_slot:08x}{:056}", 0);
    assert_eq!(
        workspace.expect_exit_code(&format!("status {unsent_id} --wait --timeout-s 1"), 3)["status"],
        "unknown"
    );
    workspace.expect_error(&format!("receipt fetch {unsent_id} {node_flags}"), "not_found");
    paid_id
}

fn check_receipts(workspace: &Workspace, recipient: &str) {
    let format_command =
        |file: &str| format!("receipt verify {file} --genesis network/genesis.json");
    let verify_paid = format_command("paid.json");
    let verify_order = format!("{verify_paid} --reference {:032}", 1);
    assert_eq!(
        workspace.expect_success(&format!("{verify_order} --to {recipient} --amount 1250"))["paid"],
        true
    );
    assert_eq!(workspace.get_field(&format_command("moved.json"), "amount"), "1250");
    workspace.expect_error(
        &format!("{verify_order} --to {recipient} --amount 1251"),
        "amount is 1250, expected 1251",
    );
    assert_eq!(
        workspace.expect_error(&format_command("declined.json"), "no money moved")["code"],
        "declined"
    );

    let valid_point =
        workspace.read_json("north.public.json")["validators"][0]["proof_of_possession"].take();
    let forged_evidence =
        json!({ "proof": { "depth": 0, "signature": valid_point, "repeats": [] } });
    for (file, pointer, value, expected_text) in [
        ("paid.json", "/payment/amount", json!("1251"), "the payment has id"),
        ("paid.json", "/headers/0/height", json!(999), "is no proof of payment"),
        ("paid.json", "/finality_proof/pieces", json!([]), "no finalizing vote"),
        ("paid.json", "/finality_proof/pieces/0/evidence", forged_evidence, "invalid signature"),
        ("declined.json", "/outcome", json!("paid"), "merkle_branch"),
    ] {
        let mut receipt = workspace.read_json(file);
        *receipt.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("tampered.json", &receipt.to_string());
        assert_eq!(
            workspace.expect_error(&format_command("tampered.json"), expected_text)["code"],
            "invalid_receipt"
        );
    }

    workspace.expect_success(&format!("{GENESIS_COMMAND} --out other --genesis-time-ms 1"));
    workspace.expect_error(&verify_paid.replace("network/", "other/"), "but genesis has chain id");
}

#[test]
fn four_operators_finalize_a_payment_whose_receipt_verifies_offline() {
    let workspace = Workspace::with_keys();
    let recipient = workspace.get_field("keygen wallet merchant", "account");
    let mut nodes = start_network(&workspace);
    let paid_id = make_payments(&workspace, &recipient);

    drop(nodes.remove(0));
    let new_ports = slotfin_testkit::reserve_ports(None, 1).unwrap();
    nodes.push(move_node(&workspace, &format!("127.0.0.1:{}", new_ports[0].port)));
    let moved_api = workspace.get_api_address(0);
    workspace.expect_success(&format!(
        "receipt fetch {paid_id} --out moved.json --node {moved_api} {RETRY_FLAG}"
    ));

    drop(nodes);
    assert_eq!(
        workspace.expect_error("status --retry-timeout-s 0", "cannot connect")["code"],
        "unavailable"
    );
    check_receipts(&workspace, &recipient);
}

#[test]
fn a_payroll_fails_over_from_a_killed_node_and_pays_each_row_once() {
    let workspace = Workspace::with_keys();
    let payee = workspace.get_field("keygen wallet payee", "account");
    let nodes = Arc::new(Mutex::new(start_network(&workspace)));
    let mut addresses =
        Vec::from_iter((0..OPERATORS.len()).map(|index| workspace.get_api_address(index)));
    let fetch_health =
        |address: &str| fetch_json(&format!("http://{address}/health"), None).unwrap_or_default();
    for address in &addresses {
        wait_until(|| fetch_health(address)["status"] == "ready");
    }
    let pay_rows = |row_count: u64, node_list: &str| {
        let rows = (1..=row_count).map(|amount| format!("{payee},{amount},{amount:032x}\n"));
        let text = format!("recipient,amount,reference\n{}", String::from_iter(rows));
        workspace.write_file("payroll.csv", &text);
        workspace.expect_success(&format!(
            "pay --key-file payer.wallet.json --file payroll.csv --name may --timeout-s 300 \
             --genesis network/genesis.json --node {node_list} {RETRY_FLAG}"
        ))
    };
    let check_balances = |addresses: &[String], row_count: u64| {
        let expected_total = (1..=row_count).sum::<u64>();
        for address in addresses {
            let command = format!("balance {payee} --node {address} {RETRY_FLAG}");
            let get_balance = || workspace.get_field(&command, "balance").parse::<u64>().unwrap();
            wait_until(|| get_balance() >= expected_total);
            assert_eq!(get_balance(), expected_total, "the balance at {address}");
        }
    };

    // The node that handles the first submission is killed, and its response is lost.
    let killed_index = Arc::new(OnceLock::new());
    let proxies = Vec::from_iter(addresses.iter().enumerate().map(|(index, address)| {
        let (nodes, killed_index) = (nodes.clone(), killed_index.clone());
        Proxy::start(address, async move |request: Request| {
            if !request.is_submission() || killed_index.set(index).is_err() {
                return request.forward_to_node().await;
            }
            // A request timeout of the client cancels the handler, but not this task.
            let task = tokio::spawn(async move {
                request.forward_to_node().await;
                drop(nodes.lock().unwrap().remove(index));
            });
            task.await.unwrap();
            (StatusCode::BAD_GATEWAY, String::new())
        })
    }));
    let proxy_addresses =
        Vec::from_iter(proxies.iter().map(|proxy| proxy.node_flag.replace("--node ", "")));
    pay_rows(600, &proxy_addresses.join(","));
    addresses.swap(0, *killed_index.get().unwrap());
    wait_until(|| fetch_health(&addresses[0]).is_null());
    check_balances(&addresses[1..], 600);

    // The next command starts at the killed node, which refuses connections.
    pay_rows(700, &addresses.join(","));
    check_balances(&addresses[1..], 700);
}
