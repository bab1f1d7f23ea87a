//! A devnet of one node with the default protocol version, and 20 funded wallets.

use std::{fs, path::PathBuf};

use serde_json::Value;
use slotfin_client::WalletKey;
use slotfin_crypto::DEVNET_WALLET_BALANCE;
use slotfin_testkit::{ReservedPort, reserve_ports};
use slotfin_types::Hash;

use crate::{
    network::RETRY_FLAG,
    support::{
        ChildGuard, assert_output, create_command, fetch_json, run_command, run_json_command,
        wait_until,
    },
};

pub const SUPPLY: u64 = 20 * DEVNET_WALLET_BALANCE;

/// Wallets from index 20 on have no account.
pub fn get_address(wallet_index: u64) -> String {
    WalletKey::derive_devnet(wallet_index).get_account().to_address()
}

pub struct SingleNode {
    _node: ChildGuard,
    _ports: Vec<ReservedPort>,
    directory: tempfile::TempDir,
    pub api_address: String,
}

impl SingleNode {
    pub fn start(devnet_flags: &str) -> Self {
        let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(None, 2).unwrap());
        let arguments = format!(
            "devnet --prepare-only --dir . --nodes 1 --validators 1 --wallets 20 --profile test \
             --api-port {} --peer-port {} {devnet_flags}",
            ports[0].port, ports[1].port
        );
        assert_output(directory.path(), &arguments, 0, "");
        let mut command =
            create_command(directory.path(), "node --config node-0.toml --log-filter error");
        let (node, api_address) =
            (ChildGuard::spawn(&mut command), format!("127.0.0.1:{}", ports[0].port));
        let network = Self { _node: node, _ports: ports, directory, api_address };
        wait_until(|| network.fetch_route("/health/serving")["status"] == "ready");
        network
    }

    /// Null without an answer.
    pub fn fetch_route(&self, route: &str) -> Value {
        fetch_json(&format!("http://{}{route}", self.api_address), None).unwrap_or_default()
    }

    pub fn get_chain_id(&self) -> Hash {
        serde_json::from_value(self.fetch_route("/v1/status")["chain_id"].take()).unwrap()
    }

    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.resolve_path(name), text).unwrap();
    }

    /// Replaces `@node` by the flags that reach the node, and each `@N` by the address of that wallet.
    fn expand_arguments(&self, arguments: &str) -> String {
        let arguments =
            arguments.replace("@node", &format!("--node {} {RETRY_FLAG}", self.api_address));
        (0..40)
            .rev()
            .fold(arguments, |text, index| text.replace(&format!("@{index}"), &get_address(index)))
    }

    /// The exit code, and standard error followed by standard output.
    pub fn run_command(&self, arguments: &str) -> (Option<i32>, String) {
        run_command(&mut create_command(self.directory.path(), &self.expand_arguments(arguments)))
    }

    /// The JSON output.
    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> Value {
        run_json_command(self.directory.path(), &self.expand_arguments(arguments))
    }

    #[track_caller]
    pub fn expect_output(&self, arguments: &str, expected_code: i32, expected_text: &str) {
        let [arguments, expected_text] =
            [arguments, expected_text].map(|text| self.expand_arguments(text));
        assert_output(self.directory.path(), &arguments, expected_code, &expected_text);
    }

    pub fn get_balance(&self, wallet_index: u64) -> u64 {
        let response = self.expect_success(&format!("balance @{wallet_index} @node"));
        response["balance"].as_str().unwrap().parse().unwrap()
    }

    /// Proposes a change with `flags`, and waits until its epoch has finalized a block.
    pub fn apply_change(&self, flags: &str) {
        self.expect_success(&format!("change propose --genesis genesis.json @node {flags}"));
        let signing = "change.json --genesis genesis.json --key keys/node-0.key.json @node";
        self.expect_success(&format!("change approve {signing}"));
        self.expect_success("change submit change.json @node");
        self.expect_success(&format!("change accept {signing}"));
        self.expect_success("change submit change.json @node");
        wait_until(|| self.fetch_route("/v1/status")["finalized"]["epoch"] == 1);
        wait_until(|| self.fetch_route("/health")["status"] == "ready");
    }
}
