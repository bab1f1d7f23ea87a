//! Payrolls that are copied, amended and repeated, judged by the recipient's balance.

use std::{fs, path::Path};

use serde_json::Value;

use crate::{fixture_network::FixtureNetwork, network::RETRY_FLAG, support::ChildGuard};

/// The balance of `payee.wallet.json` in the fixture.
const OPENING_BALANCE: u64 = 4_321;

struct Payer {
    _node: ChildGuard,
    network: FixtureNetwork,
}

impl Payer {
    fn start() -> Self {
        let network = FixtureNetwork::new();
        let _node = network.start_node("north", |_| {});
        network.wait_until_ready("north");
        Self { _node, network }
    }

    /// Each row has its amount as its reference.
    fn write_payroll(&self, file: &str, amounts: &[u64]) {
        let payee = self.network.read_json("receipt.json")["payment"]["recipient"].take();
        let rows = amounts.iter().map(|amount| format!("{payee},{amount},{amount:032}\n"));
        let text = format!("recipient,amount,reference\n{}", String::from_iter(rows));
        self.network.write_file(file, &text);
    }

    fn format_command(arguments: &str) -> String {
        format!(
            "pay --key-file payer.wallet.json @north {RETRY_FLAG} --timeout-s 180 --file {arguments}"
        )
    }

    /// Pays a file, after which the payee must have received `expected_total` in all.
    #[track_caller]
    fn pay_file(&self, arguments: &str, expected_total: u64) -> Value {
        let summary = self.network.expect_success(&Self::format_command(arguments));
        let command = format!("balance --key-file payee.wallet.json @north {RETRY_FLAG}");
        let expected_balance = (OPENING_BALANCE + expected_total).to_string();
        assert_eq!(
            self.network.expect_success(&command)["balance"],
            expected_balance,
            "{arguments}"
        );
        summary
    }

    #[track_caller]
    fn expect_refusal(&self, arguments: &str, expected_text: &str) {
        self.network.expect_output(&Self::format_command(arguments), 1, expected_text);
    }
}

#[test]
fn a_row_is_paid_once_from_any_file_unless_a_flag_repeats_it() {
    let payer = Payer::start();
    payer.write_payroll("first.csv", &[1, 2]);
    payer.expect_refusal("first.csv --expected-total 4", "the rows total 3");
    assert_eq!(payer.pay_file("first.csv --dry-run", 0)["new_total"], "3");
    let state_file = payer.pay_file("first.csv --expected-total 3", 3)["state_file"].take();

    // The state of a command that was killed before it saw an outcome.
    let state = fs::read_to_string(state_file.as_str().unwrap()).unwrap();
    fs::write(state_file.as_str().unwrap(), state.split_once("{\"outcome").unwrap().0).unwrap();
    fs::create_dir(payer.network.get_directory().join("other")).unwrap();
    payer.write_payroll("other/copy.csv", &[2, 1]);
    assert_eq!(payer.pay_file("other/copy.csv", 3)["previously_finalized_count"], 2);

    payer.write_payroll("first.csv", &[1, 10, 2]);
    assert_eq!(payer.pay_file("first.csv", 13)["new_row_count"], 1);
    payer.write_payroll("overlap.csv", &[1, 100]);
    payer.expect_refusal("overlap.csv", "1 of that file's paid rows are changed or missing");
    payer.pay_file("overlap.csv --skip-paid", 113);
    payer.pay_file("overlap.csv --repeat february", 214);
    payer.pay_file("overlap.csv --repeat February", 214);
    payer.expect_refusal("overlap.csv --state-dir empty", "rows could be paid twice");

    let id = payer.network.read_json("receipt.json")["id"].take();
    let fetch_command = format!("receipt fetch {} @north --out", id.as_str().unwrap());
    payer.network.expect_output(
        &format!("{fetch_command} payer.wallet.json"),
        1,
        "not overwritten",
    );
    payer.network.expect_success(&format!("{fetch_command} receipt.json"));
    payer.pay_file("overlap.csv --repeat march", 315);
}

/// The state has two finalized rows, and a third whose payment this chain never received.
#[test]
fn the_state_file_of_commit_6266c6c_prevents_second_payments() {
    let payer = Payer::start();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/payroll-6266c6c");
    let directory = payer.network.get_directory();
    for name in ["payroll.csv", "payroll.csv.state"] {
        fs::copy(fixture.join(name), directory.join(name)).unwrap();
    }
    assert_eq!(payer.pay_file("payroll.csv", 11)["previously_finalized_count"], 2);
    assert_eq!(payer.pay_file("payroll.csv", 11)["previously_finalized_count"], 3);

    fs::remove_file(directory.join("payroll.csv.state")).unwrap();
    payer.expect_refusal("payroll.csv", "line 3: the row equals line 2");
    let text = fs::read_to_string(directory.join("payroll.csv")).unwrap();
    payer.network.write_file("edited.csv", &text.replacen(",11,", &format!(",11,{:032}", 1), 1));
    payer.pay_file("edited.csv --skip-paid", 11);
}
