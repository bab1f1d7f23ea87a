//! An exhausted allowance of new accounts, through HTTP and the command line.

use serde_json::json;
use slotfin_crypto::WalletKey;

use crate::{harness::TestNetwork, support::create_command};

#[test]
fn an_exhausted_allowance_is_reported_at_once_with_its_limit_and_time() {
    let mut network = TestNetwork::create_files(1);
    network.genesis.max_new_accounts_per_slot = Some(8);
    network.genesis.protocol_version = slotfin_types::ProtocolVersion::TRANSACTIONS;
    network.write_genesis();
    let node = network.start_ready_nodes(1).remove(0);
    let run_pay = |arguments: &str| {
        let arguments = format!("pay --state-dir state --node {} {arguments}", node.api_address);
        let output = create_command(&network.get_path("."), &arguments).output().unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let get_account = |index| WalletKey::derive_devnet(index).get_account();
    // Wallet 1 gets too little money for an allowance, and one account from the reserve.
    node.wait_until_finalized(&node.submit_payment(5));
    let rows = (0..3).map(|index| format!("{},1\n", get_account([0, 10, 11][index])));
    network.write_file("payroll.csv", format!("recipient,amount\n{}", String::from_iter(rows)));
    for flag in ["--dry-run", ""] {
        let (exit_code, text) =
            run_pay(&format!("--devnet-wallet 1 --file payroll.csv --name may {flag}"));
        assert_eq!(exit_code, Some(1), "{text}");
        let expected = "2 recipients have no account, and the lane of --name counts as 2 more, but \
                        the payer's balance allows it to create 1 under max_new_accounts_per_slot (8)";
        assert!(text.contains("nothing was sent") && text.contains(expected), "{text}");
    }

    let pay_account = |index| format!("--devnet-wallet 1 --amount 1 --to {}", get_account(index));
    assert_eq!(run_pay(&pay_account(10)).0, Some(0));
    let (exit_code, text) = run_pay(&format!("{} --retry-timeout-s 3600", pay_account(11)));
    assert_eq!(exit_code, Some(1), "{text}");
    assert!(text.contains("max_new_accounts_per_slot (8); retry in "), "{text}");

    let route = format!("/v1/accounts/{}/allowance", get_account(1));
    let mut allowance = json!(null);
    crate::support::wait_until(|| {
        allowance = node.send_request(&route, Some(json!({ "recipients": [get_account(11)] })));
        allowance["height"].is_u64()
    });
    assert_eq!([&allowance["new_account_count"], &allowance["available_count"]], [1, 0]);
}
