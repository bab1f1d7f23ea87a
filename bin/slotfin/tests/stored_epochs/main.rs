//! Files written by commit 6266c6c open whole, also if a faulty member chose their certificates.
//! Never regenerate `fixtures/6266c6c`.
#![allow(clippy::unwrap_used, reason = "a failed setup step fails the test")]

mod archives;
mod evidence;
mod fixture;
mod handovers;
mod receipts;
#[path = "../support/mod.rs"]
mod support;

use fixture::{Fixture, TIP_HEIGHT};
use serde_json::json;
use support::{create_command, read_json, run_json_command};

#[test]
fn offline_commands_read_the_directory_and_its_backup() {
    let fixture = Fixture::new();
    let run_command = |arguments: &str| run_json_command(fixture.get_directory(), arguments);
    run_command("restore backup --config north.toml --data-dir restored");
    for (data_directory, height, payment_count, intake_payment_count) in
        [("data/north", TIP_HEIGHT, 4, 5), ("restored", 5, 3, 3)]
    {
        let report =
            run_command(&format!("verify-data --config north.toml --data-dir {data_directory}"));
        let expected = json!({
            "finalized_height": height, "block_count": height, "proof_count": height,
            "payment_count": payment_count, "intake_payment_count": intake_payment_count,
            "snapshot_heights": [4], "missing_ranges": [], "defects": [],
        });
        for (field, value) in expected.as_object().unwrap() {
            assert_eq!(report[field], *value, "{data_directory}: {field} in {report}");
        }
    }
}

#[test]
fn a_node_continues_the_chain_with_its_receipts_and_account_index() {
    let fixture = Fixture::new();
    let (directory, _north) = (fixture.get_directory(), fixture.start_ready_node("north"));
    let receipt = read_json(directory.join("receipt.json"));
    let route = format!("/v1/payments/{}/receipt", receipt["id"].as_str().unwrap());
    let mut fetched = fixture.fetch_route("north", &route);
    std::fs::write(directory.join("fetched.json"), fetched.to_string()).unwrap();
    for file in ["receipt.json", "fetched.json"] {
        run_json_command(directory, &format!("receipt verify {file} --genesis genesis.json"));
    }
    // A root proof replaced the block's proof after `receipt.json` was fetched.
    fetched["finality_proof"] = receipt["finality_proof"].clone();
    assert_eq!(fetched, receipt);
    let validators = fixture.fetch_route("north", "/v1/validators");
    assert_eq!(validators["current_set"]["parameters"]["max_block_payments"], 6000);

    let (payee, url) =
        (receipt["payment"]["recipient"].as_str().unwrap(), fixture.get_url("north"));
    let output = create_command(directory, &format!("statement {payee} --node {url}")).output();
    // The released columns keep their values and positions.
    let released = std::fs::read_to_string(directory.join("statement.csv")).unwrap();
    let (header, rows) = released.split_once('\n').unwrap();
    let expected = format!("{header},kind,transaction_id\n{}", rows.replace('\n', ",payment,\n"));
    assert_eq!(String::from_utf8(output.unwrap().stdout).unwrap(), expected);
    let payment = format!("--key-file payer.wallet.json --to {payee} --amount 600000");
    run_json_command(directory, &format!("pay {payment} --wait --node {url}"));
    assert_eq!(
        run_json_command(directory, &format!("balance {payee} --node {url}"))["balance"],
        "604321"
    );
}
