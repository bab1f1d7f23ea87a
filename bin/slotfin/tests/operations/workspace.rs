//! A temporary directory in which the tests run `slotfin`.

use std::{
    fs,
    path::PathBuf,
    process::{Command, Output},
};

use serde_json::Value;
use slotfin_testkit::{ReservedPort, reserve_ports};

use crate::support::{ChildGuard, create_command, read_json};

pub const OPERATORS: [&str; 4] = ["north", "east", "south", "west"];
pub const GENESIS_COMMAND: &str = "genesis north.public.json=1000 east.public.json=1000 \
    south.public.json=1000 west.public.json=1001 --balances balances.csv";

pub struct Workspace {
    directory: tempfile::TempDir,
    /// For each operator, then for an observer.
    peer_ports: Vec<ReservedPort>,
    api_ports: Vec<ReservedPort>,
}

impl Workspace {
    /// Steps 1 and 2: the operators' keys, and the wallet `payer` with a balance of 1,000,000.
    pub fn with_keys() -> Self {
        let [peer_ports, api_ports] =
            [(); 2].map(|()| reserve_ports(None, OPERATORS.len() + 1).unwrap());
        let workspace = Self { directory: tempfile::tempdir().unwrap(), peer_ports, api_ports };
        for (index, name) in OPERATORS.iter().enumerate() {
            let address = workspace.get_peer_address(index);
            workspace
                .expect_success(&format!("keygen node {name} --address {address} --validators 16"));
        }
        let account = workspace.get_field("keygen wallet payer", "account");
        workspace.write_file("balances.csv", &format!("account,balance\n{account},1000000\n"));
        workspace
    }

    pub fn get_peer_address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.peer_ports[index].port)
    }

    pub fn get_api_address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.api_ports[index].port)
    }

    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.resolve_path(name)).unwrap()
    }

    pub fn read_json(&self, name: &str) -> Value {
        read_json(self.resolve_path(name))
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.resolve_path(name), text).unwrap();
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let nodes: Vec<_> = (0..OPERATORS.len()).map(|index| self.get_api_address(index)).collect();
        let mut command = create_command(self.directory.path(), arguments);
        command.env("SLOTFIN_NODES", nodes.join(","));
        command
    }

    pub fn start_node(&self, name: &str, index: usize) -> ChildGuard {
        let address = self.get_api_address(index);
        let arguments =
            format!("node --config network/{name}.toml --api-listen {address} --log-filter error");
        ChildGuard::spawn(&mut self.build_command(&arguments))
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn run_without_json(&self, arguments: &str) {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
    }

    /// Runs a command with `--json`, and returns its output.
    #[track_caller]
    pub fn expect_exit_code(&self, arguments: &str, expected_code: i32) -> Value {
        let output = self.run_command(&format!("{arguments} --json"));
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> Value {
        self.expect_exit_code(arguments, 0)
    }

    #[track_caller]
    pub fn get_field(&self, arguments: &str, field: &str) -> String {
        self.expect_success(arguments)[field].as_str().unwrap().into()
    }

    /// Returns the `error` object.
    #[track_caller]
    pub fn expect_error(&self, arguments: &str, expected_text: &str) -> Value {
        let error = self.expect_exit_code(arguments, 1)["error"].take();
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{arguments}: {error}");
        error
    }
}
