//! The chain that the first release created, on reserved ports.

use std::{fs, path::Path, process::Command};

use serde_json::{Value, json};
use slotfin_testkit::{ReservedPort, reserve_ports};

use crate::support::{
    ChildGuard, assert_output, copy_fixture, create_command, fetch_json, read_json,
    run_json_command, wait_until,
};

/// The first two are in genesis, with stake 900 and 100. `shop` has an observer's key.
const NAMES: [&str; 5] = ["north", "south", "east", "shop", "clone"];

pub struct FixtureNetwork {
    directory: tempfile::TempDir,
    /// The API port of each of `NAMES`, then its peer port.
    ports: Vec<ReservedPort>,
}

impl FixtureNetwork {
    pub fn new() -> Self {
        Self { directory: copy_fixture(), ports: reserve_ports(None, 2 * NAMES.len()).unwrap() }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// The API address and the peer address.
    pub fn get_addresses(&self, name: &str) -> [String; 2] {
        let index = NAMES.iter().position(|known| *known == name).unwrap();
        [0, NAMES.len()].map(|offset| format!("127.0.0.1:{}", self.ports[offset + index].port))
    }

    /// Writes the configuration of `name`, after `edit` has changed it.
    pub fn write_config(&self, name: &str, edit: impl FnOnce(&mut Value)) {
        let peers = ["north", "south"].map(|peer| {
            let identity = &self.read_json(&format!("{peer}.public.json"))["identity"];
            json!({ "identity": identity, "address": self.get_addresses(peer)[1] })
        });
        let [api_address, peer_address] = self.get_addresses(name);
        let mut config = json!({
            "genesis_file": "genesis.json", "accounts_file": "accounts.bin",
            "key_file": format!("{name}.key.json"), "data_dir": format!("data/{name}"),
            "audit_log": format!("{name}.jsonl"), "api": { "listen": api_address },
            "network": { "listen": peer_address, "peers": peers },
        });
        edit(&mut config);
        self.write_file(&format!("{name}.toml"), &toml::to_string(&config).unwrap());
    }

    pub fn start_node(&self, name: &str, edit_config: impl FnOnce(&mut Value)) -> ChildGuard {
        self.write_config(name, edit_config);
        let arguments = format!("node --config {name}.toml --log-filter warn");
        ChildGuard::spawn(&mut create_command(self.get_directory(), &arguments))
    }

    pub fn wait_until_ready(&self, name: &str) {
        wait_until(|| self.fetch_route(name, "/health/serving")["status"] == "ready");
    }

    /// Null without an answer.
    pub fn fetch_route(&self, name: &str, route: &str) -> Value {
        let url = format!("http://{}{route}", self.get_addresses(name)[0]);
        fetch_json(&url, None).unwrap_or_default()
    }

    /// Replaces each `@name` by the `--node` flag of that node.
    fn expand_arguments(&self, arguments: &str) -> String {
        NAMES.iter().fold(arguments.into(), |text, name| {
            text.replace(&format!("@{name}"), &format!("--node {}", self.get_addresses(name)[0]))
        })
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        create_command(self.get_directory(), &self.expand_arguments(arguments))
    }

    #[track_caller]
    pub fn expect_success(&self, arguments: &str) -> Value {
        run_json_command(self.get_directory(), &self.expand_arguments(arguments))
    }

    #[track_caller]
    pub fn expect_output(&self, arguments: &str, expected_code: i32, expected_text: &str) {
        let arguments = self.expand_arguments(arguments);
        assert_output(self.get_directory(), &arguments, expected_code, expected_text);
    }

    pub fn read_json(&self, file: &str) -> Value {
        read_json(self.get_directory().join(file))
    }

    pub fn write_file(&self, file: &str, content: &impl ToString) {
        fs::write(self.get_directory().join(file), content.to_string()).unwrap();
    }
}
