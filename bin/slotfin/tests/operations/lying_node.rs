//! A node that alters its answers cannot make a command pay more than once or lose a receipt, and
//! cannot decide its exit code beside an honest node.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::http::StatusCode;
use serde_json::{from_str, json};
use slotfin_client::{LanePosition, WalletKey};
use slotfin_types::{
    Height, Operation, Payment, Receipt, Reference,
    api::{ErrorCode, LaneResponse, PaymentResponse, PaymentStatus},
};

use crate::{
    network::RETRY_FLAG,
    proxy::{Proxy, Request, create_refusal, replace_fields},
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

async fn wait_for_answer(has_answered: &AtomicBool) {
    while !has_answered.load(Ordering::Relaxed) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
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
        if is_late {
            wait_for_answer(&has_answered).await;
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

/// Forwards no submission, and nothing else until `has_answered` is set, so that no hedged request
/// overtakes the lying node.
fn start_honest_proxy(network: &SingleNode, has_answered: Arc<AtomicBool>) -> Proxy {
    Proxy::start(&network.api_address, async move |request: Request| {
        if request.is_submission() {
            return create_refusal(ErrorCode::Overloaded);
        }
        wait_for_answer(&has_answered).await;
        request.forward_to_node().await
    })
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Signer {
    Command,
    EqualCommand,
}

/// Runs `pay --reference` through a node that also holds an equal command's signature of the first id.
/// That node submits the signature of `submitted`, if any, and reports that of `reported` as finalized.
/// Returns the exit code and the number of finalized payments.
fn pay_beside_equal_command(
    (submitted, reported): (Option<Signer>, Signer),
    has_honest_node: bool,
) -> (Option<i32>, u64) {
    let network = &SingleNode::start("");
    let status = network.expect_success("pay --devnet-wallet 1 --to @2 --amount 5 --wait @node");
    let receipt =
        network.fetch_route(&format!("/v1/payments/{}/receipt", status["id"].as_str().unwrap()));
    let (chain_id, first_payment) = (network.get_chain_id(), Arc::new(OnceLock::<Payment>::new()));
    let has_answered = Arc::new(AtomicBool::new(false));
    let honest_node = start_honest_proxy(network, has_answered.clone());
    let lying_node = Proxy::start(&network.api_address, async move |mut request: Request| {
        if let Ok(payment) = from_str(&request.body) {
            first_payment.get_or_init(|| payment);
        }
        let Some(&own) = first_payment.get() else { return request.forward_to_node().await };
        let signature = WalletKey::derive_devnet(0).create_unique_signature(&chain_id, &own);
        let select_payment =
            |signer| if signer == Signer::Command { own } else { Payment { signature, ..own } };
        let id = own.compute_id(&chain_id);
        if request.uri.path() == format!("/v1/payments/{id}/receipt") {
            has_answered.store(true, Ordering::Relaxed);
            let fields = json!({ "id": id, "payment": select_payment(reported) });
            return replace_fields((StatusCode::OK, receipt.to_string()), fields);
        }
        match submitted {
            _ if request.find_id(&chain_id) != Some(id) => {}
            Some(signer) if request.is_submission() => {
                request.body = json!(select_payment(signer)).to_string();
            }
            Some(_) => {}
            None => {
                let fields = json!({ "id": id });
                return replace_fields((StatusCode::OK, status.to_string()), fields);
            }
        }
        request.forward_to_node().await
    });
    let (exit_code, _) = network.run_command(&format!(
        "pay --devnet-wallet 0 --to @20 --amount 1 --reference {:032} {} {}",
        7,
        lying_node.node_flag,
        if has_honest_node { &honest_node.node_flag } else { "" }
    ));
    (exit_code, network.get_balance(20))
}

#[test]
fn a_withheld_signature_of_an_equal_command_causes_no_second_id_beside_an_honest_node() {
    assert_eq!(pay_beside_equal_command((None, Signer::EqualCommand), true), (Some(3), 0));
}

#[test]
fn an_equal_commands_payment_is_not_taken_for_the_own_one_beside_an_honest_node() {
    let signers = (Some(Signer::EqualCommand), Signer::Command);
    assert_eq!(pay_beside_equal_command(signers, true), (Some(3), 1));
}

#[test]
fn a_signature_of_an_equal_command_that_both_nodes_confirm_causes_a_second_id() {
    let signers = (Some(Signer::EqualCommand), Signer::EqualCommand);
    assert_eq!(pay_beside_equal_command(signers, true), (Some(0), 2));
}

/// The equal command, whose signature is not finalized, would make the third payment.
#[test]
fn the_only_node_cannot_make_one_of_two_equal_commands_pay_twice() {
    let signers = (Some(Signer::Command), Signer::EqualCommand);
    assert_eq!(pay_beside_equal_command(signers, false), (Some(3), 1));
}

#[test]
fn a_false_decline_of_a_name_is_undecided_beside_an_honest_node() {
    let network = &SingleNode::start("");
    let (chain_id, has_declined) = (network.get_chain_id(), Arc::new(AtomicBool::new(false)));
    let honest_node = start_honest_proxy(network, has_declined.clone());
    let lying_node = Proxy::start(&network.api_address, async move |request: Request| {
        let height = Height(u32::MAX.into());
        if let Some(id) = request.find_id(&chain_id) {
            has_declined.store(true, Ordering::Relaxed);
            let response = PaymentResponse::without_block(id, PaymentStatus::Declined);
            let response = json!(PaymentResponse { height: Some(height), ..response });
            let body = if request.is_submission() { json!([response]) } else { response };
            return (StatusCode::OK, body.to_string());
        }
        if request.uri.path().contains("/lanes/") && has_declined.load(Ordering::Relaxed) {
            return (
                StatusCode::OK,
                json!(LaneResponse { height, ..Default::default() }).to_string(),
            );
        }
        request.forward_to_node().await
    });
    // The lying node holds the transaction, and can submit it later.
    let command = format!(
        "pay --devnet-wallet 0 --to @20 --amount 5 --name may {} {}",
        lying_node.node_flag, honest_node.node_flag
    );
    network.expect_output(&command, 3, "reports declined, but this one denies it");
}

/// Otherwise a node could silence all others by reporting another chain id first.
#[test]
fn a_node_of_another_chain_denies_a_result_unless_the_chain_id_is_given() {
    let network = &SingleNode::start("");
    let chain_flag = format!("--chain-id {}", network.get_chain_id());
    for (flag, expected_code, expected_text) in
        [("", 3, "denies it"), (&chain_flag, 0, "finalized")]
    {
        let has_answered = Arc::new(AtomicBool::new(false));
        let chain = (PaymentStatus::Finalized, LaneResponse::default());
        let first_node = start_mock_node(network, chain, has_answered.clone(), false);
        let other_node = Proxy::start(&network.api_address, async move |request: Request| {
            wait_for_answer(&has_answered).await;
            replace_fields(request.forward_to_node().await, json!({ "chain_id": "07".repeat(32) }))
        });
        let command = format!(
            "pay --devnet-wallet 0 --to @20 --amount 5 --wait {flag} {} {}",
            first_node.node_flag, other_node.node_flag
        );
        network.expect_output(&command, expected_code, expected_text);
    }
}
