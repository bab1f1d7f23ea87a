//! A node that alters its answers cannot make a command pay more than once or lose a receipt, and
//! cannot decide its exit code beside an honest node.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::http::StatusCode;
use serde_json::{from_str, json};
use slotfin_client::{LanePosition, WalletKey};
use slotfin_types::{
    Operation, Receipt, Reference,
    api::{LaneResponse, PaymentResponse, PaymentStatus},
};

use crate::{
    network::RETRY_FLAG,
    proxy::{Proxy, Request},
    single_node::SingleNode,
};

/// Flips a bit of the signature in the first two receipts, so that a command ends in any case.
fn start_altering_proxy(network: &SingleNode) -> Proxy {
    let receipt_count = Arc::new(AtomicUsize::new(0));
    Proxy::start(&network.api_address, async move |request: Request| {
        let (status, text) = request.forward_to_node().await;
        match from_str::<Receipt>(&text) {
            Ok(mut receipt) if receipt_count.fetch_add(1, Ordering::Relaxed) < 2 => {
                // This byte is part of the signature in a payment and in a transaction's last entry.
                receipt.payment.signature.0[30] ^= 1;
                (status, json!(receipt).to_string())
            }
            _ => (status, text),
        }
    })
}

#[test]
fn a_receipt_with_a_forged_signature_causes_no_second_payment() {
    let network = &SingleNode::start("");
    let reference = format!("--reference {:032}", 7);
    std::thread::scope(|scope| {
        for (recipient_index, flags) in [
            (20, format!("--to @20 --amount 5 {reference}")),
            (21, format!("--split @21=5 --split @22=6 {reference}")),
        ] {
            scope.spawn(move || {
                let proxy = start_altering_proxy(network);
                let command = format!("pay --devnet-wallet 0 {flags} {} @node", proxy.node_flag);
                let id = network.expect_success(&command)["id"].take();
                assert_eq!(network.get_balance(recipient_index), 5, "{flags}");

                let proxy = start_altering_proxy(network);
                let command = format!("status {} {} @node", id.as_str().unwrap(), proxy.node_flag);
                network.expect_output(&command, 0, "finalized at height");
            });
        }
    });
}

#[test]
fn a_fetched_receipt_replaces_no_earlier_one() {
    let network = &SingleNode::start("");
    let result = network.expect_success("pay --devnet-wallet 0 --to @1 --amount 5 --wait @node");
    let command = format!("receipt fetch {} --out receipt.json", result["id"].as_str().unwrap());
    network.expect_success(&format!("{command} @node"));
    let proxy = start_altering_proxy(network);
    network.expect_success(&format!("{command} {} {RETRY_FLAG}", proxy.node_flag));
    network.expect_success("receipt verify receipt.json --genesis genesis.json");
}

/// A node whose chain has every payment with `status`, and every lane as `lane`. `has_answered` is set by
/// the first such answer; with `is_late`, the node waits for that instead, so that no hedged request wins.
fn start_mock_node(
    network: &SingleNode,
    (status, lane): (PaymentStatus, LaneResponse),
    has_answered: Arc<AtomicBool>,
    is_late: bool,
) -> Proxy {
    let (mut node_status, chain_id) = (network.fetch_route("/v1/status"), network.get_chain_id());
    node_status["finalized"]["checkpoint_slot"] = node_status["current_slot"].clone();
    (node_status["is_stale"], node_status["diagnosis"]) = (json!(false), json!(null));
    Proxy::start(&network.api_address, async move |request: Request| {
        while is_late && !has_answered.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let id = request.find_id(&chain_id);
        let body = match request.uri.path() {
            "/v1/status" => return (StatusCode::OK, node_status.to_string()),
            path if path.contains("/lanes/") => json!(lane),
            _ => json!(PaymentResponse::without_block(id.unwrap_or_default(), status)),
        };
        has_answered.store(true, Ordering::Relaxed);
        (StatusCode::OK, body.to_string())
    })
}

#[test]
fn a_result_that_only_one_node_has_is_undecided_if_another_denies_it() {
    let network = &SingleNode::start("");
    let (recipient, reference) = (WalletKey::derive_devnet(20).get_account(), Reference::default());
    let row = Operation::Transfer { recipient, amount: 5, reference };
    let digest = LanePosition::from_name("may").add_operations(&[row]).digest;
    let paid = (PaymentStatus::Finalized, LaneResponse { count: 1, digest, ..Default::default() });
    let unpaid = (PaymentStatus::Declined, LaneResponse::default());
    let payment = "pay --devnet-wallet 0 --to @20 --amount 5";
    let named = format!("{payment} --reference {reference} --name may");
    let (plain, status) = (format!("{payment} --wait"), format!("status {:064}", 7));
    let closed_port = &slotfin_testkit::reserve_ports(None, 1).unwrap()[0];
    for (command, chains, expected_code) in [
        (&named, &[paid, unpaid][..], 3),
        (&plain, &[paid, unpaid], 3),
        (&plain, &[unpaid, paid], 3),
        (&status, &[unpaid, paid], 3),
        (&named, &[paid], 0),
        (&plain, &[unpaid], 1),
        (&named, &[paid, unpaid, paid], 0),
    ] {
        let has_answered = Arc::new(AtomicBool::new(false));
        let nodes = Vec::from_iter(chains.iter().enumerate().map(|(index, chain)| {
            start_mock_node(network, *chain, has_answered.clone(), index > 0)
        }));
        let flags = String::from_iter(nodes.iter().map(|node| format!("{} ", node.node_flag)));
        let command =
            format!("{command} {flags} --node 127.0.0.1:{} {RETRY_FLAG}", closed_port.port);
        network.expect_output(
            &command,
            expected_code,
            if expected_code == 3 { "denies it" } else { "" },
        );
    }
}

#[test]
#[should_panic(expected = "exit code 0 for an unpaid name")]
fn known_issue_the_only_node_fakes_a_success_without_genesis() {
    let network = &SingleNode::start("");
    let (recipient, reference) = (WalletKey::derive_devnet(20).get_account(), Reference::default());
    let row = Operation::Transfer { recipient, amount: 5, reference };
    let digest = LanePosition::from_name("may").add_operations(&[row]).digest;
    let lane = LaneResponse { count: 1, digest, ..Default::default() };
    let node = start_mock_node(network, (PaymentStatus::Finalized, lane), Arc::default(), false);
    let (exit_code, _) = network.run_command(&format!(
        "pay --devnet-wallet 0 --to @20 --amount 5 --reference {reference} --name may {} {RETRY_FLAG}",
        node.node_flag
    ));
    assert_ne!(exit_code, Some(0), "exit code 0 for an unpaid name");
}
