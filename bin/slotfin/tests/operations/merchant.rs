//! A payroll that is interrupted and repeated, and the statement that shows it.

use std::process::Stdio;

use slotfin_client::WalletKey;

use crate::{
    network::{OBSERVER_INDEX, RETRY_FLAG, start_network},
    proxy::{Proxy, Request},
    support::{ChildGuard, wait_until},
    workspace::Workspace,
};

const PAY_COMMAND: &str = "pay --key-file payer.wallet.json --file payroll.csv --name may";
const ROW_COUNT: u64 = 1_200;

fn derive_address(wallet_index: u64) -> String {
    WalletKey::derive_devnet(wallet_index).get_account().to_address()
}

#[test]
fn an_invalid_row_or_recipient_is_refused_before_any_request() {
    let (workspace, address) = (Workspace::with_keys(), derive_address(0));
    let (reference, invalid_key) = ("07".repeat(16), "02".repeat(32));
    for (row, expected_text) in [
        (format!("{address},1,500"), "amount is ambiguous"),
        (format!("{address},0,"), "amount is 0"),
        (format!("{address}q,5,"), "account is invalid: address"),
        (format!("{invalid_key},5,"), "account 0202"),
        (format!("{address},5,{reference}"), "the row equals line 2"),
    ] {
        let text = format!("recipient,amount,reference\n{address},5,{reference}\n{row}\n");
        workspace.write_file("payroll.csv", &text);
        workspace.expect_error(PAY_COMMAND, &format!("line 3: {expected_text}"));
    }
    let command = format!("pay --devnet-wallet 0 --amount 1 --to {invalid_key}");
    workspace.expect_error(&command, "not a valid Ed25519 public key");
}

#[test]
fn an_interrupted_payroll_pays_each_row_once() {
    let workspace = Workspace::with_keys();
    let _nodes = start_network(&workspace);
    let observer_flags =
        format!("--node {} {RETRY_FLAG}", workspace.get_api_address(OBSERVER_INDEX));
    let rows: String = (1..=ROW_COUNT)
        .map(|row| format!("Name {row};{};{row}\r\n", derive_address(row)))
        .collect();
    workspace.write_file("payroll.csv", &format!("Name;Recipient;Amount\r\n{rows}"));
    let total = workspace.get_field(&format!("{PAY_COMMAND} --dry-run {observer_flags}"), "total");
    assert_eq!(total, "720600");

    let command = format!("{PAY_COMMAND} {observer_flags}");
    // The kill comes once a node has answered the first request, with 16 of 20 transactions.
    let (sender, receiver) = std::sync::mpsc::channel();
    let proxy =
        Proxy::start(&workspace.get_api_address(OBSERVER_INDEX), async move |request: Request| {
            let is_submission = request.is_submission();
            let answer = request.forward_to_node().await;
            if is_submission {
                let _ = sender.send(());
                std::future::pending::<()>().await;
            }
            answer
        });
    let mut first_command =
        workspace.build_command(&format!("{PAY_COMMAND} {} {RETRY_FLAG}", proxy.node_flag));
    let child = ChildGuard::spawn(first_command.stderr(Stdio::null()));
    wait_until(|| receiver.try_recv().is_ok());
    drop(child);
    assert_eq!(workspace.expect_success(&command)["finalized_count"], ROW_COUNT);
    assert_eq!(workspace.expect_success(&command)["previously_finalized_count"], ROW_COUNT);

    workspace.write_file("payroll.csv", &format!("to,amount\n{},999999\n", derive_address(0)));
    workspace.expect_error(&command, "the lane has applied 1200 operations that differ");
    let command = command.replace("--name may", "--name june");
    workspace.expect_error(&command, "total 999999, but the payer's balance is 279400");

    let stored_payment = format!(
        "pay --key-file payer.wallet.json --to {} --amount 1 --reference {:032} --expiry-slot 0 {observer_flags}",
        derive_address(0),
        1
    );
    let expired = workspace.expect_exit_code(&stored_payment, 1);
    assert_eq!(expired["status"], "expired");
    let status_command = format!("status {} {observer_flags}", expired["id"].as_str().unwrap());
    assert_eq!(workspace.expect_exit_code(&status_command, 1), expired);
    for flag in ["", "--wait"] {
        let mistyped_command = format!("status {:064} {flag} {observer_flags}", 1);
        assert_eq!(workspace.expect_exit_code(&mistyped_command, 3)["error"]["code"], "not_found");
    }
    check_statement(&workspace, &observer_flags);
    check_payment_request(&workspace, &observer_flags);
}

fn check_payment_request(workspace: &Workspace, observer_flags: &str) {
    let request_command = format!("request {} --amount 77", derive_address(1));
    let request = workspace.expect_success(&request_command);
    let [uri, reference] = ["uri", "reference"].map(|name| request[name].as_str().unwrap());
    let command = format!("pay --key-file payer.wallet.json {observer_flags} --uri {uri}");
    workspace.expect_error(&format!("{command} --amount 78"), "--uri has 77");
    workspace.expect_error(&format!("{command}&chain_id={:064}", 1), "has chain_id");
    let id = workspace.get_field(&command, "id");
    let command = format!("statement --key-file payer.wallet.json --reference {reference}");
    let output = workspace.run_command(&format!("{command} {observer_flags}"));
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(text.lines().count(), 2, "{text}");
    assert!(text.contains(",debit,finalized,77,-77,") && text.contains(&id), "{text}");
}

fn check_statement(workspace: &Workspace, observer_flags: &str) {
    let command =
        format!("statement --key-file payer.wallet.json --node {}", workspace.get_api_address(0));
    let refusal = workspace.run_command(&format!("{command} {RETRY_FLAG}"));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("not_indexed"), "{refusal:?}");
    for (bounds, row_count) in
        [("--from 2020-01-01", ROW_COUNT), ("--before 2020-01-01T09:00+01:00", 0)]
    {
        let output = workspace.run_command(&format!("{command} {observer_flags} {bounds}"));
        assert!(output.status.success(), "{output:?}");
        let text = String::from_utf8(output.stdout).unwrap();
        let mut fields = text.lines().map(|line| line.split(',').nth(5).unwrap());
        assert_eq!(fields.next(), Some("balance_change"));
        let mut changes: Vec<i64> = fields.map(|field| field.parse().unwrap()).collect();
        // A row that both commands have sent is also listed as declined.
        changes.retain(|change| *change != 0);
        changes.sort_unstable();
        assert_eq!(changes, Vec::from_iter(-(row_count as i64)..0));
    }
}
