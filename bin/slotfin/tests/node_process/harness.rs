//! Writes the files of a small network as an operator would, and runs its nodes on loopback.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex},
};

use rustix::process::Signal;
use serde_json::Value;
use slotfin_crypto::{NodeSecrets, WalletKey};
use slotfin_storage::{DataDirectory, RealDisk};
use slotfin_testkit::{ReservedPort, reserve_ports};
use slotfin_types::{ChainSpec, Genesis, NodeIndex, Reference, ValidatorIndex, hash_parts};

use crate::support::{ChildGuard, fetch_json, wait_for_value, wait_until};

/// A free loopback address, which stays reserved until the test binary exits.
pub fn allocate_address() -> String {
    static RESERVATIONS: Mutex<Vec<ReservedPort>> = Mutex::new(Vec::new());
    let ports = reserve_ports(None, 1).unwrap();
    let address = format!("127.0.0.1:{}", ports[0].port);
    RESERVATIONS.lock().unwrap().extend(ports);
    address
}

/// Genesis nodes with one validator each, then one observer. Devnet wallet 0 is funded.
pub struct TestNetwork {
    directory: tempfile::TempDir,
    pub genesis: Genesis,
    /// The nodes that accept genesis before their next start, which is their first.
    pub new_nodes: Mutex<BTreeSet<usize>>,
}

impl TestNetwork {
    pub fn create_files(node_count: u32) -> Self {
        let secrets = (0..=node_count).map(|index| {
            let validator = (index < node_count).then_some(ValidatorIndex(index));
            NodeSecrets::derive_devnet(NodeIndex(index), validator.as_slice())
        });
        Self::from_secrets(&secrets.collect::<Vec<_>>())
    }

    pub fn from_secrets(secrets: &[NodeSecrets]) -> Self {
        let (observer, nodes) = secrets.split_last().unwrap();
        let accounts =
            [&WalletKey::derive_devnet(0).get_account().0[..], &1_000_000u64.to_le_bytes()]
                .concat();
        let network = Self {
            directory: tempfile::tempdir().unwrap(),
            genesis: make_genesis(nodes, &accounts),
            new_nodes: Mutex::new((0..nodes.len()).collect()),
        };
        network.write_genesis();
        network.write_file("accounts.bin", accounts);

        let addresses: Vec<_> = secrets.iter().map(|_| allocate_address()).collect();
        let peers: Vec<_> = (nodes.iter().zip(&addresses))
            .map(|(node, address)| {
                format!("{{ identity = '{}', address = '{address}' }}", node.get_identity())
            })
            .collect();
        for (index, (node, address)) in secrets.iter().zip(&addresses).enumerate() {
            node.write_file(&network.get_path(&format!("{index}.key"))).unwrap();
            let config = format!(
                "genesis_file = 'genesis.json'\naccounts_file = 'accounts.bin'\n\
                 key_file = '{index}.key'\ndata_dir = 'data-{index}'\nfault_file = '{index}.faults'\n\
                 [network]\nlisten = '{address}'\npeers = [{}]\nobservers = ['{}']\n",
                peers.join(", "),
                observer.get_identity()
            );
            network.write_file(&format!("{index}.toml"), config);
        }
        network
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn write_genesis(&self) {
        self.write_file("genesis.json", serde_json::to_vec(&self.genesis).unwrap());
    }

    pub fn start_node(&self, index: usize) -> NodeProcess {
        self.start_in_shell(index, "true")
    }

    /// Starts a node after `shell_setup`, which sets limits or environment overrides.
    pub fn start_in_shell(&self, index: usize, shell_setup: &str) -> NodeProcess {
        if self.new_nodes.lock().unwrap().remove(&index) {
            let disk = Arc::new(RealDisk::new(self.get_path(&format!("data-{index}"))));
            let spec = ChainSpec::new(self.genesis.clone()).unwrap();
            DataDirectory::accept_genesis(disk, &spec, NodeIndex(index as u32)).unwrap();
        }
        let arguments = ["node", "--config", &format!("{index}.toml")];
        self.start_command(&index.to_string(), shell_setup, &arguments)
    }

    /// Runs `slotfin` with `arguments` and a new API address. Its log file starts with `name`.
    pub fn start_command(&self, name: &str, shell_setup: &str, arguments: &[&str]) -> NodeProcess {
        let api_address = allocate_address();
        let log_path = self.get_path(&format!("{name}-{api_address}.log"));
        let child = Command::new("sh")
            .args([
                "-c",
                &format!("{shell_setup} && exec \"$0\" \"$@\""),
                env!("CARGO_BIN_EXE_slotfin"),
            ])
            .args(arguments)
            .args(["--api-listen", &api_address])
            .current_dir(&self.directory)
            .env_remove("SLOTFIN_LOG")
            .stderr(File::create(&log_path).unwrap())
            .spawn()
            .unwrap();
        NodeProcess { child: ChildGuard(child), api_address, log_path }
    }

    pub fn start_ready_nodes(&self, count: usize) -> Vec<NodeProcess> {
        let nodes: Vec<_> = (0..count).map(|index| self.start_node(index)).collect();
        nodes.iter().for_each(NodeProcess::wait_until_ready);
        nodes
    }
}

fn make_genesis(nodes: &[NodeSecrets], accounts: &[u8]) -> Genesis {
    let mut genesis = Genesis {
        genesis_time_ms: slotfin_node::Clock::default().read_ms(),
        prover_profile: slotfin_types::ProverProfile::Test,
        account_count: 1,
        accounts_hash: hash_parts(&[accounts]),
        ..Genesis::without_keys(
            nodes.len(),
            (0..nodes.len() as u32).map(|index| (NodeIndex(index), 1)),
        )
    };
    for (index, secrets) in nodes.iter().enumerate() {
        genesis.nodes[index].identity = secrets.get_identity();
        let validator = &mut genesis.validators[index];
        (validator.public_key, validator.proof_of_possession) = secrets.compute_public_keys()[0];
    }
    genesis
}

/// A running node, which is killed when this is dropped.
pub struct NodeProcess {
    child: ChildGuard,
    pub api_address: String,
    log_path: PathBuf,
}

impl NodeProcess {
    /// The JSON answer to a GET, or to a POST of `body`; null if the node does not answer.
    pub fn send_request(&self, route: &str, body: Option<Value>) -> Value {
        fetch_json(&format!("http://{}{route}", self.api_address), body).unwrap_or_default()
    }

    pub fn wait_until_ready(&self) {
        wait_until(|| self.send_request("/v1/status", None)["sync_state"] == "ready");
    }

    /// One signed payment for each of `amounts`.
    pub fn sign_payments(&self, amounts: impl IntoIterator<Item = u64>) -> Value {
        let status = self.send_request("/v1/status", None);
        let chain_id = status["chain_id"].as_str().unwrap().parse().unwrap();
        let expiry_slot = status["current_slot"].as_u64().unwrap() as u32 + 30;
        let [sender, recipient] = [0, 1].map(WalletKey::derive_devnet);
        let sign_payment = |amount| {
            sender.sign_payment(
                &chain_id,
                recipient.get_account(),
                amount,
                expiry_slot,
                Reference::default(),
            )
        };
        serde_json::json!(amounts.into_iter().map(sign_payment).collect::<Vec<_>>())
    }

    /// Submits a payment of `amount`, and returns its id. A slow `fsync` or a pause of the machine
    /// causes a 504 or a 429, after which a client sends the same payment again.
    pub fn submit_payment(&self, amount: u64) -> String {
        let payment = self.sign_payments([amount])[0].take();
        let answer = wait_for_value(|| {
            let answer = self.send_request("/v1/payments", Some(payment.clone()));
            let is_late =
                answer["status"] == "undecided" || answer["error"]["code"] == "overloaded";
            (!is_late).then_some(answer)
        });
        answer["id"].as_str().unwrap_or_else(|| panic!("refused: {answer}")).to_owned()
    }

    pub fn wait_until_finalized(&self, payment_id: &str) {
        let route = format!("/v1/payments/{payment_id}");
        wait_until(|| self.send_request(&route, None)["status"] == "finalized");
    }

    /// An earlier request for the block would keep it in the API's cache.
    pub fn wait_until_pruned(&self, height: u64) {
        wait_until(|| {
            self.send_request("/v1/status", None)["first_retained_height"].as_u64() > Some(height)
        });
        let answer = self.send_request(&format!("/v1/blocks/{height}"), None);
        assert_eq!(answer["error"]["code"], "pruned");
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    pub fn send_signal(&self, signal: Signal) {
        self.child.send_signal(signal);
    }

    #[track_caller]
    pub fn wait_for_exit_code(&mut self) -> Option<i32> {
        wait_for_value(|| self.child.0.try_wait().unwrap()).code()
    }

    #[track_caller]
    pub fn assert_exit(mut self, expected_code: i32, expected_text: &str) {
        assert_eq!(self.wait_for_exit_code(), Some(expected_code));
        assert!(self.read_log().contains(expected_text), "the log lacks {expected_text:?}");
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.log_path.display(), self.read_log());
        }
    }
}
