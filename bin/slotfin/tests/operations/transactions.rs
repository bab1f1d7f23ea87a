//! Follows the pages on splits, shared control and issuing.

use std::{
    fs,
    sync::{Arc, OnceLock},
};

use serde_json::{Value, from_value, json};
use slotfin_crypto::{DEVNET_WALLET_BALANCE, WalletKey};
use slotfin_types::{SignedTransaction, api::ErrorCode};

use crate::{
    network::RETRY_FLAG,
    proxy::{Proxy, Request, create_refusal, replace_fields},
    single_node::{SUPPLY, SingleNode, get_address},
};

#[test]
fn a_split_is_paid_whole_or_not_at_all_and_has_a_receipt() {
    let network = &SingleNode::start("");
    let reference = format!("--reference {:032}", 42);
    let command = format!("pay --devnet-wallet 0 @node {reference} --split @20=900 --split");
    network.expect_output(&format!("{command} @21={DEVNET_WALLET_BALANCE}"), 1, "would_decline");
    network.expect_output(&format!("{command} @21=0"), 2, "the amount is no integer from 1");
    let too_many = format!("{command} @21=1 {}", "--split @21=1 ".repeat(61));
    network.expect_output(&too_many, 1, "the transaction has 65 entries");
    assert_eq!(network.get_balance(20), 0);

    let id = network.expect_success(&format!("{command} @21=100"))["id"].take();
    let id = id.as_str().unwrap();
    assert_eq!([20, 21].map(|index| network.get_balance(index)), [900, 100]);
    assert_eq!(network.expect_success(&format!("status {id} @node"))["status"], "finalized");
    let statement = network.fetch_route(&format!("/v1/accounts/{}/payments", get_address(21)));
    for (id, file) in
        [(id, "whole.json"), (statement["payments"][0]["id"].as_str().unwrap(), "row.json")]
    {
        network.expect_success(&format!("receipt fetch {id} --out {file} @node"));
        let verify = format!("receipt verify {file} --genesis genesis.json {reference}");
        assert_eq!(
            network.expect_success(&format!("{verify} --to @21 --amount 100"))["amount"],
            "100"
        );
        network.expect_output(&format!("{verify} --to @21 --amount 900"), 1, "of another payment");
        let receipt = fs::read_to_string(network.resolve_path(file)).unwrap();
        network.write_file(file, &receipt.replace("\"amount\": \"100\"", "\"amount\": \"101\""));
        let verify = format!("{verify} --to @21 --amount 101");
        network.expect_output(&verify, 1, "is no proof of payment");
    }
}

#[test]
fn equal_commands_without_a_lane_each_send_their_own_transaction() {
    let network = &SingleNode::start("");
    let split = format!("pay --devnet-wallet 0 --split @20=5 --split @21=6 --reference {:032}", 42);
    let chain_id = from_value(network.fetch_route("/v1/status")["chain_id"].take()).unwrap();
    // The node receives the first id with the signature of an equal command.
    let first_id = Arc::new(OnceLock::new());
    let preempted_id = first_id.clone();
    let proxy = Proxy::start(&network.api_address, async move |mut request: Request| {
        if request.is_submission() {
            let mut body: Value = request.body.parse().unwrap();
            let mut signed: SignedTransaction = from_value(body[0].take()).unwrap();
            let id = signed.transaction.compute_id(&chain_id);
            if *preempted_id.get_or_init(|| id) == id {
                signed.signatures[0] =
                    WalletKey::derive_devnet(0).sign_transaction(&chain_id, &signed.transaction);
            }
            request.body = json!([signed]).to_string();
        }
        request.forward_to_node().await
    });
    let own_id =
        network.expect_success(&format!("{split} {} {RETRY_FLAG}", proxy.node_flag))["id"].take();
    assert_eq!([20, 21].map(|index| network.get_balance(index)), [10, 12]);

    // The command could have been interrupted before it compared the signatures.
    network.expect_output(
        &format!("status {} @node", first_id.get().unwrap()),
        3,
        "paid once in all",
    );
    network.expect_output(
        &format!("status {} @node", own_id.as_str().unwrap()),
        0,
        "finalized at height",
    );

    let proxy = Proxy::start(&network.api_address, async |request: Request| {
        match request.uri.path().ends_with("/receipt") {
            true => create_refusal(ErrorCode::NotFound),
            false => request.forward_to_node().await,
        }
    });
    network.expect_output(
        &format!("{split} {} {RETRY_FLAG}", proxy.node_flag),
        3,
        "Before you pay again",
    );
}

#[test]
fn a_treasury_is_shared_pays_once_and_rotates_a_key_with_offline_signatures() {
    let network = &SingleNode::start("");
    let sign_copy = |source: &str, wallet_index: u64| {
        let file = format!("{wallet_index}-{source}");
        fs::copy(network.resolve_path(source), network.resolve_path(&file)).unwrap();
        network.expect_success(&format!(
            "draft sign {file} --genesis genesis.json --devnet-wallet {wallet_index}"
        ));
    };
    let share =
        "set-signers @21 @22 @23 --threshold 2 --from @0 --name share @node --devnet-wallet 0";
    network.expect_output(share, 1, "new signer set");
    network.expect_success(&format!("{share} --devnet-wallet 21 --devnet-wallet 22"));
    assert_eq!(network.expect_success("account @0 @node")["signers"]["threshold"], 2);
    network.expect_output("pay --devnet-wallet 0 --to @20 --amount 1 @node", 1, "not accepted");
    let unnamed = "pay --from @0 --devnet-wallet 21 --devnet-wallet 22 --to @20 --amount 1 @node";
    network.expect_output(unnamed, 1, "--name is required");

    let pay = "pay --from @0 --to @20 --amount 500 --name invoice-1 --draft pay.json @node";
    assert_eq!(network.expect_success(pay)["is_complete"], false);
    network.expect_output("draft show pay.json --genesis genesis.json", 0, "pay 500 to @20");
    network.expect_output(
        "draft sign pay.json --genesis genesis.json --devnet-wallet 0",
        1,
        "is no signer",
    );
    (21..=23).for_each(|wallet_index| sign_copy("pay.json", wallet_index));
    network.expect_output("draft submit 21-pay.json @node", 1, "needs more signatures");
    network.expect_output(
        "draft merge 21-pay.json pay.json --out 23-pay.json",
        1,
        "not overwritten",
    );
    network.expect_success("draft merge 21-pay.json 22-pay.json --out pay.json");
    let signed_text = fs::read_to_string(network.resolve_path("pay.json")).unwrap();
    network.write_file("edited.json", &signed_text.replace("\"500\"", "\"900\""));
    network.expect_output("draft submit edited.json @node", 1, "not for this draft's terms");
    std::thread::scope(|scope| {
        for files in ["pay.json --genesis genesis.json", "22-pay.json 23-pay.json"] {
            scope.spawn(move || network.expect_success(&format!("draft submit {files} @node")));
        }
    });
    assert_eq!(network.get_balance(20), 500);

    // The key of wallet 23 is lost.
    network.expect_success(
        "set-signers @21 @22 @24 --threshold 2 --from @0 --name rotate --draft keys.json @node",
    );
    (21..=22).for_each(|wallet_index| sign_copy("keys.json", wallet_index));
    network.expect_success("draft submit 21-keys.json 22-keys.json @node");
    let pay = "pay --from @0 --to @20 --amount 7 --name invoice-2 @node --devnet-wallet 21 --devnet-wallet";
    network.expect_output(&format!("{pay} 23 --json"), 1, "unauthorized");
    network.expect_success(&format!("{pay} 24"));
    assert_eq!(network.get_balance(20), 507);
}

#[test]
fn the_issuer_mints_recovers_a_frozen_wallet_and_burns() {
    let network = &SingleNode::start("");
    let (issuer, compliance) = ("--devnet-wallet 30 @node", "--devnet-wallet 31 @node");
    let get_supply =
        || network.expect_success("issuer supply @node")["supply"].as_str().unwrap().parse();
    let mint = format!("issuer mint --amount 1000 --name deposit-1 {issuer}");
    network.expect_output(&format!("{mint} --json"), 1, "unauthorized");
    network.apply_change("--issuer @30 --compliance @31");
    for _ in 0..2 {
        network.expect_success(&mint);
        assert_eq!(get_supply(), Ok(SUPPLY + 1_000));
    }

    let id = network.expect_success(&format!("issuer freeze @1 {compliance}"))["id"].take();
    network
        .expect_success(&format!("receipt fetch {} --out freeze.json @node", id.as_str().unwrap()));
    network.expect_output("receipt verify freeze.json --genesis genesis.json", 0, "freeze @1");
    assert_eq!(network.expect_success("account @1 @node")["is_frozen"], true);
    network.expect_output("pay --devnet-wallet 1 --to @2 --amount 1 @node", 1, "frozen");
    let frozen_code = r#""decline_code":"frozen""#;
    network.expect_output("pay --devnet-wallet 2 --to @1 --amount 1 @node --json", 1, frozen_code);
    network.expect_success("backup backup --config node-0.toml");
    let export = network.expect_success("export-balances --config node-0.toml --data-dir backup");
    assert_eq!(export["total_balance"], (SUPPLY + 1_000).to_string());
    let restricted_text = fs::read_to_string(network.resolve_path("restricted.csv")).unwrap();
    assert!(
        restricted_text
            .ends_with(&format!("\n{},{DEVNET_WALLET_BALANCE},frozen,,\n", get_address(1)))
    );
    let [frozen_row, other_row] = [1, 20].map(|index| format!("{},5\n", get_address(index)));
    let payroll = "pay --devnet-wallet 0 --file payroll.csv --name may @node";
    network.write_file("payroll.csv", &format!("to,amount\n{other_row}{frozen_row}"));
    for flag in ["--dry-run", ""] {
        network.expect_output(&format!("{payroll} {flag}"), 1, "row 2 (pay 5 to @1");
    }
    network.expect_output(&format!("{payroll} --json"), 1, &format!(r#"{frozen_code},"row":2"#));
    let frozen_payer = payroll.replace("wallet 0", "wallet 1");
    network.expect_output(&format!("{frozen_payer} --dry-run"), 1, "the payer is frozen");
    network.write_file("payroll.csv", &format!("to,amount\n{other_row}"));
    network.expect_success(payroll);

    network.expect_success(&format!("issuer seize @1 --amount 600 --name theft-1 {issuer}"));
    network.expect_success(&format!("issuer unfreeze @1 {compliance}"));
    network.expect_success(&format!("issuer burn --amount 100 --name redemption-1 {issuer}"));
    assert_eq!(network.expect_success("account @1 @node")["is_frozen"], false);
    assert_eq!(
        [1, 20, 30].map(|index| network.get_balance(index)),
        [DEVNET_WALLET_BALANCE - 600, 5, 1_500]
    );
    assert_eq!(get_supply(), Ok(SUPPLY + 900));
    network.expect_output("statement @30 @node", 0, ",mint,");
}

#[test]
fn a_used_name_does_not_confirm_a_freeze_or_signers_that_were_undone() {
    let network = &SingleNode::start("");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let command = "set-signers --threshold 1 --from @2 --devnet-wallet 2 @node";
            let first = format!("{command} @2 @21 --name first");
            network.expect_success(&first);
            network.expect_success(&first);
            network.expect_success(&format!("{command} @2 --name second"));
            network.expect_output(&first, 1, "a later transaction has undone it");
        });
        network.apply_change("--issuer @30 --compliance @31");
    });
    let [freeze, unfreeze] = ["freeze", "unfreeze"]
        .map(|action| format!("issuer {action} @1 --name {action} --devnet-wallet 31 @node"));
    network.expect_success(&freeze);
    network.expect_success(&freeze);
    let finalized = network.fetch_route("/v1/status")["finalized"].take();
    network.expect_success(&unfreeze);

    // The first node lags, and shows the account as it was before the last transaction.
    let proxy = Proxy::start(&network.api_address, async move |request: Request| {
        let fields =
            json!({ "is_frozen": true, "height": finalized["height"], "finalized": finalized });
        replace_fields(request.forward_to_node().await, fields)
    });
    let [freeze, unfreeze] = [freeze, unfreeze]
        .map(|command| command.replace("@node", &format!("{} @node", proxy.node_flag)));
    network.expect_output(&freeze, 1, "\"freeze @1\" has applied once");
    network.expect_success(&unfreeze);
}

#[test]
fn the_receipt_of_a_seizure_is_not_shown_as_a_payment() {
    let network = &SingleNode::start("");
    network.apply_change("--issuer @30 --compliance @31");
    network.expect_success("issuer freeze @1 --devnet-wallet 31 @node");
    let order = format!("--amount 600 --reference {:032}", 42);
    let seizure = format!("issuer seize @1 {order} --name theft --devnet-wallet 30 @node");
    let id = network.expect_success(&seizure)["id"].take();
    network.expect_success(&format!("receipt fetch {} --out r.json @node", id.as_str().unwrap()));
    let command = format!("receipt verify r.json --genesis genesis.json --to @30 {order}");
    let result = network.expect_success(&command);
    assert_eq!([&result["kind"], &result["transaction_id"]], [&json!("seize"), &id]);
    network.expect_output(&command, 0, "seized     600");
}

#[test]
fn a_draft_is_submitted_without_the_signature_of_a_replaced_key() {
    let network = &SingleNode::start("");
    let mut indexes = [21, 22, 23];
    indexes.sort_by_key(|index| WalletKey::derive_devnet(*index).get_account());
    let [replaced, second, third] = indexes;
    let flags = format!("--from @0 --devnet-wallet {second} --devnet-wallet {third} @node");
    network.expect_success(&format!(
        "set-signers @21 @22 @23 --threshold 2 --name first {flags} --devnet-wallet 0"
    ));
    network.expect_success(&format!(
        "pay --to @20 --amount 5 --name invoice --draft pay.json {flags} --devnet-wallet {replaced}"
    ));
    network.expect_success(&format!(
        "set-signers @{second} @{third} @24 --threshold 2 --name second {flags}"
    ));
    network.expect_success("draft submit pay.json @node");
    assert_eq!(network.get_balance(20), 5);
}

#[test]
fn a_paid_split_takes_no_further_part() {
    let network = &SingleNode::start("");
    let command = "pay --devnet-wallet 0 --name order --split @20=900 @node";
    network.expect_success(command);
    network.expect_output(&format!("{command} --split @21=100 --json"), 1, "lane_mismatch");
    assert_eq!(network.get_balance(21), 0);
}

#[test]
fn concurrent_signers_of_one_draft_lose_no_signature() {
    let network = &SingleNode::start("");
    network.expect_success(
        "set-signers @21 @22 @23 @24 --threshold 4 --from @0 --name share --draft keys.json @node",
    );
    std::thread::scope(|scope| {
        for index in [0, 21, 22, 23, 24] {
            let command =
                format!("draft sign keys.json --genesis genesis.json --devnet-wallet {index}");
            scope.spawn(move || network.expect_success(&command));
        }
    });
    network.expect_output(
        "draft show keys.json --genesis genesis.json",
        0,
        "the draft is complete",
    );
}
