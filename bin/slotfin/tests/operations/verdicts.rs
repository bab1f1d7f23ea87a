//! The wallet commands never report "not paid" for a payment that is paid.

use std::{collections::HashSet, fs::File};

use axum::http::StatusCode;
use serde_json::json;
use slotfin_client::SignedPayment;
use slotfin_types::{
    Hash, Payment,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};

use crate::{
    fixture_network::FixtureNetwork,
    network::RETRY_FLAG,
    proxy::{Proxy, Request, create_refusal},
    support::{ChildGuard, run_command},
};

/// Also returns a command that pays 1, and waits.
fn start_network() -> (ChildGuard, FixtureNetwork, String) {
    let network = FixtureNetwork::new();
    let node = network.start_node("north", |_| {});
    network.wait_until_ready("north");
    let payee = network.read_json("receipt.json")["payment"]["recipient"].take();
    let command = format!(
        "pay --key-file payer.wallet.json @north {RETRY_FLAG} --to {} --amount 1 --wait",
        payee.as_str().unwrap()
    );
    (node, network, command)
}

#[test]
fn a_failed_output_neither_aborts_a_payment_nor_denies_it() {
    let (_node, network, command) = start_network();
    let open_full_device = || File::create("/dev/full").unwrap();
    let (code, text) = run_command(network.build_command(&command).stdout(open_full_device()));
    assert!(code == Some(3) && text.contains("finalized at height"), "{code:?}: {text}");
    let (code, text) = run_command(network.build_command(&command).stderr(open_full_device()));
    assert!(code == Some(0) && text.contains("finalized at height"), "{code:?}: {text}");
    let command = format!("status 00000001{:056} @north {RETRY_FLAG} --json", 7);
    let (code, text) = run_command(network.build_command(&command).stdout(open_full_device()));
    assert_eq!(code, Some(3), "{text}");
}

#[test]
fn equal_commands_in_one_slot_each_pay() {
    let (_node, network, command) = start_network();
    let command = format!("{command} --reference {:032}", 7);
    let ids = std::thread::scope(|scope| {
        let threads = ["first", "first", "second", "second", "third", "fourth"].map(|directory| {
            let (network, command) = (&network, format!("{command} --state-dir {directory}"));
            scope.spawn(move || network.expect_success(&command))
        });
        threads.map(|thread| thread.join().unwrap()["id"].to_string())
    });
    assert_eq!(HashSet::from(ids).len(), 6);
}

/// Through this proxy all commands sign in one slot, before any of them has submitted its payment.
fn start_racing_proxy(network: &FixtureNetwork) -> Proxy {
    let status = network.fetch_route("north", "/v1/status").to_string();
    Proxy::start(&network.get_addresses("north")[0], move |request| async move {
        match (request.uri.path(), request.uri.to_string().replace("/v1/payments/", "").parse()) {
            ("/v1/status", _) => (StatusCode::OK, status),
            (_, Ok(id)) => {
                let response = PaymentResponse::without_block(id, PaymentStatus::Unknown);
                (StatusCode::OK, json!(response).to_string())
            }
            _ => request.forward_to_node().await,
        }
    })
}

#[test]
fn equal_commands_without_the_wait_flag_each_pay() {
    let (_node, network, command) = start_network();
    let proxy = start_racing_proxy(&network);
    let command = command.replace("--wait", &format!("--reference {:032}", 7));
    let [first, second] = ["first", "second"].map(|directory| {
        let command = command.replace("@north", &proxy.node_flag);
        network.expect_success(&format!("{command} --state-dir {directory}"))
    });
    assert_ne!(first["id"], second["id"], "two commands have made one payment");
    assert_eq!([&first["status"], &second["status"]], ["finalized"; 2]);

    // The second command has signed the first id too, and could have been interrupted then.
    let command = format!("status {} @north {RETRY_FLAG}", first["id"].as_str().unwrap());
    network.expect_output(&format!("{command} --state-dir first"), 0, "finalized at height");
    network.expect_output(&format!("{command} --state-dir second"), 3, "paid once in all");
}

#[test]
fn a_payment_whose_signature_no_node_shows_is_undecided() {
    let (_node, network, command) = start_network();
    let proxy = Proxy::start(&network.get_addresses("north")[0], async |request: Request| {
        match request.uri.path().ends_with("/receipt") {
            true => create_refusal(ErrorCode::NotFound),
            false => request.forward_to_node().await,
        }
    });
    let command = format!("{command} --reference {:032}", 7).replace("@north", &proxy.node_flag);
    network.expect_output(&command, 3, "Before you pay again");

    let id = network.read_json("state/payments.jsonl")["id"].take();
    let command = format!("status {} {} {RETRY_FLAG}", id.as_str().unwrap(), proxy.node_flag);
    network.expect_output(&command, 3, "no node shows whether it has the signature");
}

#[test]
fn a_payment_of_an_earlier_command_is_undecided_while_no_node_answers() {
    let network = FixtureNetwork::new();
    let receipt = network.read_json("receipt.json");
    let [id, payee] =
        [&receipt["id"], &receipt["payment"]["recipient"]].map(|value| value.as_str().unwrap());
    let payment =
        format!("pay --key-file payer.wallet.json --to {payee} --amount 1 --reference {:032}", 7);
    for (command, expected_code) in
        [(format!("{payment} --expiry-slot 9"), 3), (format!("status {id}"), 3), (payment, 1)]
    {
        let command = format!("{command} @north --retry-timeout-s 0");
        network.expect_output(&command, expected_code, "cannot connect");
    }
}

#[test]
fn a_mistyped_id_or_one_of_another_chain_is_not_reported_as_expired() {
    let (_node, network, _) = start_network();
    let command = format!("receipt fetch 00000001{:056} @north {RETRY_FLAG}", 7);
    let (code, text) = run_command(&mut network.build_command(&command));
    assert!(code == Some(1) && text.contains("mistyped") && !text.contains("expired"), "{text}");

    let own_chain_id =
        network.fetch_route("north", "/v1/status")["chain_id"].as_str().unwrap().parse().unwrap();
    for (chain_id, expiry_slot, expected_code, expected_text) in [
        (own_chain_id, 1, 1, "expired"),
        (Hash::default(), 1, 3, "check --node"),
        (Hash::default(), u32::MAX, 3, "check --node"),
    ] {
        let signed = SignedPayment::new(&chain_id, Payment { expiry_slot, ..Payment::default() });
        // A corrupt line hides no later one.
        let records = [&b"\xff\n"[..], &serde_json::to_vec(&signed).unwrap()].concat();
        std::fs::write(network.get_directory().join("payments.jsonl"), records).unwrap();
        let command = format!("status {} --state-dir . @north {RETRY_FLAG}", signed.id);
        network.expect_output(&command, expected_code, expected_text);
    }
}

#[test]
fn a_usage_error_is_printed_as_json_and_without_passwords() {
    let network = FixtureNetwork::new();
    for arguments in [
        "status --node 127.0.0.1:1 http://user:secret@127.0.0.1:2",
        "balance --node 127.0.0.1:1 user:secret@127.0.0.1:2,user:secret@127.0.0.1:3",
        "pay --devnet-wallet 0 --amount=http://user:secret@127.0.0.1:2",
    ] {
        let output = network.build_command(arguments).arg("--json").output().unwrap();
        assert!(
            output.status.code() == Some(2) && !format!("{output:?}").contains("secret"),
            "{output:?}"
        );
        let object: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(object["error"]["message"].as_str().unwrap().contains("***@127.0.0.1"), "{object}");
    }
}

#[test]
fn a_node_url_with_credentials_and_without_a_scheme_is_refused() {
    let network = FixtureNetwork::new();
    let address = &network.get_addresses("north")[0];
    let command = format!("status --node user:secret@{address} --retry-timeout-s 0");
    network.expect_output(&command, 1, "credentials without a scheme");
}

#[test]
fn an_archive_url_without_a_scheme_is_refused_without_its_password() {
    let command = format!("receipt fetch {:064} --archive user:secret@127.0.0.1:1/archive", 7);
    let (code, text) = run_command(&mut FixtureNetwork::new().build_command(&command));
    assert!(
        code == Some(1) && text.contains("URL is invalid") && !text.contains("secret"),
        "{text}"
    );
}

#[test]
fn a_receipt_is_not_compared_with_a_part_of_an_order() {
    let network = FixtureNetwork::new();
    let payment = network.read_json("receipt.json")["payment"].take();
    let [recipient, amount, reference] =
        ["recipient", "amount", "reference"].map(|field| payment[field].as_str().unwrap());
    let command = "receipt verify receipt.json --genesis genesis.json";
    for flags in [format!("--to {recipient}"), format!("--amount {amount}")] {
        network.expect_output(&format!("{command} {flags}"), 2, "--reference");
    }
    for flag in [format!("--to {recipient}"), format!("--amount {amount}")] {
        network.expect_output(&format!("{command} {flag} --reference {reference}"), 2, "required");
    }
    let command = format!("{command} --to {recipient} --amount {amount} --reference");
    network.expect_success(&format!("{command} {reference}"));
    network.expect_output(&format!("{command} {}", "f".repeat(32)), 1, "of another payment");
}

#[test]
fn a_refusal_does_not_decide_a_payment_that_an_earlier_command_has_recorded() {
    let (_node, network, command) = start_network();
    let expiry_slot =
        network.fetch_route("north", "/v1/status")["current_slot"].as_u64().unwrap() + 140;
    let flags = format!("--amount {} --reference {:032} --expiry-slot {expiry_slot}", u64::MAX, 7);
    let command = command.replace("--amount 1 --wait", &flags);
    for expected_code in [1, 3] {
        network.expect_output(&command, expected_code, "insufficient_funds");
    }
}

#[test]
fn a_torn_record_does_not_hide_the_next_payment() {
    let (_node, network, command) = start_network();
    std::fs::create_dir(network.get_directory().join("state")).unwrap();
    network.write_file("state/payments.jsonl", &"{\"id\":\"00");
    let id = network.expect_success(&command)["id"].take();
    let records =
        std::fs::read_to_string(network.get_directory().join("state/payments.jsonl")).unwrap();
    let record = records.lines().last().unwrap().parse::<serde_json::Value>();
    assert_eq!(record.expect("the last record is unreadable")["id"], id);
}
