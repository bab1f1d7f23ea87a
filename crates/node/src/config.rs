//! The node's TOML configuration. `docs/configuration.md` describes each key.

use std::{
    collections::HashSet,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, anyhow, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use slotfin_api::ApiConfig;
use slotfin_api::IpNetwork;
use slotfin_network::{AddressSettings, check_advertised_addresses};
use slotfin_replica::ProtocolConfig;
use slotfin_types::{
    NodeIdentity,
    text::{read_text_file, split_address},
};

/// Holds over 100,000 entries of `network.peers`.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The lists that may hold tokens or passwords. No error quotes their values.
const SECRET_KEYS: [&str; 4] =
    ["key_command", "next_key_command", "upstreams", "chain.archive_urls"];

/// 100 years.
const MAX_CLOCK_ADVANCE_MS: u64 = 36_525 * 86_400_000;

/// The largest number of entries in `network.observers`.
pub(crate) const MAX_OBSERVERS: usize = 1_024;

/// The configuration of one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The chain's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The opening balances that genesis commits to.
    pub accounts_file: PathBuf,
    /// The node's secret keys, readable by the owner only.
    pub key_file: Option<PathBuf>,
    /// In place of `key_file`: a program that prints that file, with its arguments.
    pub key_command: Option<Vec<String>>,
    /// The keys that replace those of `key_file` in a rotation. The node uses whichever an epoch names.
    pub next_key_file: Option<PathBuf>,
    /// In place of `next_key_file`: a program that prints that file, with its arguments.
    pub next_key_command: Option<Vec<String>>,
    /// The directory of the configuration file, in which those programs run.
    #[serde(skip)]
    pub base_directory: PathBuf,
    /// A trusted checkpoint: the handovers from genesis to an epoch, as a JSON array.
    pub checkpoint_file: Option<PathBuf>,
    /// The directory of blocks, snapshots and signing watermarks.
    pub data_dir: PathBuf,
    /// The file to which a line is appended before each release of signatures.
    pub audit_log: Option<PathBuf>,
    /// The file of injected faults. Refused unless the node has a derived devnet key.
    pub fault_file: Option<PathBuf>,
    /// Selects the protocol paths of a network of this many nodes. Refused unless genesis has only
    /// derived devnet keys.
    pub forced_network_size: Option<usize>,
    /// Added to the system clock. All nodes set one value if the chain has reached a future slot.
    #[serde(default)]
    pub clock_advance_ms: u64,
    /// Connections to other nodes.
    #[serde(default)]
    pub network: NetworkConfig,
    /// The HTTP server.
    #[serde(default)]
    pub api: ApiConfig,
    /// Protocol settings that do not affect safety.
    #[serde(default)]
    pub protocol: ProtocolConfig,
    /// Snapshots and pruning.
    #[serde(default)]
    pub chain: slotfin_chain::ChainConfig,
    /// The memory for buffers.
    #[serde(default)]
    pub memory: crate::memory_budget::MemoryConfig,
}

/// The `[network]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    /// The address that accepts connections of peers.
    pub listen: SocketAddr,
    /// The `host:port`s at which other nodes reach this one, for its address record.
    pub advertise: Vec<String>,
    /// The private, loopback and link-local networks in which advertised addresses are dialed.
    pub private_networks: Vec<IpNetwork>,
    /// Nodes that this node dials, whatever they advertise. An entry for the node itself is ignored.
    pub peers: Vec<PeerConfig>,
    /// The identities that may connect although no validator set has them.
    pub observers: Vec<NodeIdentity>,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        let listen = (Ipv4Addr::LOCALHOST, 9100).into();
        Self {
            listen,
            advertise: Vec::new(),
            private_networks: Vec::new(),
            peers: Vec::new(),
            observers: Vec::new(),
        }
    }
}

/// The address of a genesis node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    /// The node's identity in genesis.
    pub identity: NodeIdentity,
    /// `host:port`. A host name is resolved again for each connection.
    pub address: String,
}

impl PeerConfig {
    pub(crate) fn is_loopback(&self) -> bool {
        self.address.starts_with("localhost:")
            || self.address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    }
}

impl NodeConfig {
    /// Reads and validates the file at `path`. Relative paths in it are relative to its directory.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut config = read_config_file(path, Self::parse_toml)?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    fn parse_toml(text: &str) -> anyhow::Result<Self> {
        let config: Self = parse_config_text(text)?;
        check_clock_advance(config.clock_advance_ms)?;
        config.network.validate_lists()?;
        config.check_key_sources()?;
        crate::archives::check_locations(&config.chain)?;
        Ok(config)
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let required = [&mut self.genesis_file, &mut self.accounts_file, &mut self.data_dir];
        let optional = [
            &mut self.key_file,
            &mut self.next_key_file,
            &mut self.checkpoint_file,
            &mut self.audit_log,
            &mut self.fault_file,
        ];
        let paths = required.into_iter().chain(optional.into_iter().flatten());
        resolve_config_paths(base_directory, paths, &mut self.api);
        self.base_directory = base_directory.into();
        crate::archives::resolve_locations(base_directory, &mut self.chain);
    }
}

pub(crate) fn read_config_file<T>(
    path: &Path,
    parse_text: fn(&str) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let text = read_text_file(path, MAX_FILE_BYTES)
        .with_context(|| format!("cannot read the configuration file {}", path.display()))?;
    parse_text(&text).with_context(|| format!("invalid configuration file {}", path.display()))
}

/// The line and the column of `error`. Its own text quotes the line, which may hold a secret.
fn format_position(text: &str, error: &toml::de::Error) -> String {
    let Some(prefix) = error.span().and_then(|span| text.get(..span.start)) else {
        return String::new();
    };
    let column = prefix.chars().rev().take_while(|character| *character != '\n').count() + 1;
    format!("line {}, column {column}: ", prefix.split('\n').count())
}

pub(crate) fn parse_config_text<T: Serialize + DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    let text = text.trim_start_matches('\u{feff}');
    let deserializer = toml::Deserializer::parse(text)
        .map_err(|error| anyhow!("{}{}", format_position(text, &error), error.message()))?;
    let config: T = serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let (key, position) = (error.path().to_string(), format_position(text, error.inner()));
        match key.split('[').next() {
            Some(name) if SECRET_KEYS.contains(&name) && name == key => {
                anyhow!("{position}{key} must be a list of strings, such as [\"a\", \"b\"]")
            }
            Some(name) if SECRET_KEYS.contains(&name) => {
                anyhow!("{position}{key} must be a string")
            }
            Some(".") => anyhow!("{}", error.inner().message()),
            _ => anyhow!("{position}{key}: {}", error.inner().message()),
        }
    })?;
    // Invalid bytes are harmless in a comment, but in a path they would select another file.
    let values = toml::to_string(&config)?;
    if let Some(line) = values.lines().find(|line| line.contains(char::REPLACEMENT_CHARACTER)) {
        let key = line.split_once(" = ").map_or("a value", |(key, _)| key);
        bail!("{key} has bytes that are not UTF-8; save the file as UTF-8");
    }
    Ok(config)
}

pub(crate) fn check_clock_advance(clock_advance_ms: u64) -> anyhow::Result<()> {
    ensure!(
        clock_advance_ms <= MAX_CLOCK_ADVANCE_MS,
        "clock_advance_ms is {clock_advance_ms}, expected at most {MAX_CLOCK_ADVANCE_MS}"
    );
    Ok(())
}

/// Makes `paths` and the files of `api` relative to `base_directory`.
pub(crate) fn resolve_config_paths<'a>(
    base_directory: &Path,
    paths: impl IntoIterator<Item = &'a mut PathBuf>,
    api: &'a mut ApiConfig,
) {
    let tls_files =
        api.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
    for path in paths.into_iter().chain(tls_files) {
        *path = base_directory.join(&path);
    }
}

impl NetworkConfig {
    pub(crate) fn list_addresses(&self) -> Vec<(NodeIdentity, String)> {
        self.peers.iter().map(|peer| (peer.identity, peer.address.clone())).collect()
    }

    pub(crate) fn get_address_settings(&self) -> AddressSettings {
        let private_networks = self.private_networks.iter().map(|network| network.0).collect();
        AddressSettings { advertised: self.advertise.clone(), private_networks }
    }

    fn validate_lists(&self) -> anyhow::Result<()> {
        if let Err(cause) = check_advertised_addresses(&self.advertise) {
            bail!("network.advertise {cause}");
        }
        let mut identities = HashSet::new();
        for (index, PeerConfig { identity, address }) in self.peers.iter().enumerate() {
            ensure!(
                identities.insert(identity),
                "network.peers[{index}].identity {identity} repeats an earlier entry's"
            );
            ensure!(
                split_address(address).is_some(),
                "network.peers[{index}].address is {address:?}, expected host:port"
            );
        }
        ensure!(
            self.observers.len() <= MAX_OBSERVERS,
            "network.observers has {} entries, expected at most {MAX_OBSERVERS}",
            self.observers.len()
        );
        // A node that joins or leaves is in both lists for a while.
        identities.clear();
        for (index, identity) in self.observers.iter().enumerate() {
            ensure!(
                identities.insert(identity),
                "network.observers[{index}] {identity} repeats an earlier observer"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use slotfin_types::text::decode_text;

    use rand::{SeedableRng as _, rngs::StdRng};
    use slotfin_fuzz::fuzz_text_parser;

    use super::*;

    const REQUIRED_KEYS: &str =
        "genesis_file = 'g'\naccounts_file = 'a'\nkey_file = '/k'\ndata_dir = 'd'\n";

    fn get_error(extra_text: &str) -> String {
        format!(
            "{:#}",
            NodeConfig::parse_toml(&format!("{REQUIRED_KEYS}{extra_text}")).unwrap_err()
        )
    }

    #[test]
    fn defaults_bind_to_loopback_and_round_trip() {
        let text = format!("\u{feff}{}", REQUIRED_KEYS.replace('\n', "\r\n"));
        let config = NodeConfig::parse_toml(&text).unwrap();
        assert!(config.api.listen.ip().is_loopback() && config.network.listen.ip().is_loopback());
        assert_eq!(NodeConfig::parse_toml(&toml::to_string(&config).unwrap()).unwrap(), config);
    }

    #[test]
    fn relative_paths_are_relative_to_the_file() {
        let mut config = NodeConfig::parse_toml(REQUIRED_KEYS).unwrap();
        config.resolve_paths(Path::new("/etc/slotfin"));
        assert_eq!(config.data_dir, Path::new("/etc/slotfin/d"));
        assert_eq!(config.key_file.unwrap(), Path::new("/k"));
    }

    #[test]
    fn latin_1_is_accepted_in_a_comment_but_not_in_a_path() {
        let parse = |line: &[u8]| {
            NodeConfig::parse_toml(&decode_text(&[REQUIRED_KEYS.as_bytes(), line].concat()))
        };
        assert!(parse(b"# caf\xe9").is_ok());
        assert!(parse(b"audit_log = 'caf\xe9'").unwrap_err().to_string().starts_with("audit_log"));
    }

    #[test]
    fn errors_name_the_key() {
        let identity = "AB".repeat(32);
        let peer = |address| format!("{{ identity = '0x{identity}', address = '{address}' }}");
        for (text, expected) in [
            ("[api]\nlisten = 'nowhere'".to_owned(), "api.listen"),
            ("[network]\nlisen = '127.0.0.1:1'".to_owned(), "lisen"),
            ("key_command = ['cat']".to_owned(), "both key_file and key_command"),
            ("next_key_command = 'cat k'".to_owned(), "next_key_command"),
            ("next_key_command = []".to_owned(), "next_key_command is empty"),
            ("[chain]\narchive_urls = ['a', 'ftp://b']".to_owned(), "chain.archive_urls[1]"),
            ("[network]\nadvertise = ['localhost']".to_owned(), "network.advertise has"),
            ("[network]\nadvertise = ['0.0.0.0:1']".to_owned(), "network.advertise has"),
            ("[network]\nprivate_networks = ['10/8']".to_owned(), "network.private_networks[0]"),
            ("[network]\nobservers = ['12']".to_owned(), "network.observers[0]"),
            (format!("[network]\npeers = [{}]", peer("localhost")), "network.peers[0].address"),
            (
                format!("[network]\npeers = [{0}, {0}]", peer("localhost:1")),
                "network.peers[1].identity",
            ),
        ] {
            assert!(get_error(&text).contains(expected), "{}", get_error(&text));
        }
    }

    #[test]
    fn errors_name_the_line_but_no_value_that_may_hold_a_secret() {
        for (text, expected) in [
            ("key_command = 'get --token=secret'", "line 5, column 15: key_command must be"),
            ("next_key_command = ['get', 'secret' 'key']", "line 5, column 37: missing comma"),
            ("next_key_command = ['get', 314159]", "line 5, column 28: next_key_command[1] must"),
            ("next_key_comand = ['get', 'secret']", "unknown field `next_key_comand`"),
            ("next_key_command = ['secret', '\u{fffd}']", "next_key_command has bytes that"),
            ("[chain]\narchive_urls = 'https://user:secret@a'", "chain.archive_urls must be"),
            ("[chain]\narchive_urls = [https://user:secret@a]", "line 6, column 17"),
        ] {
            let error = get_error(text);
            let has_secret = error.contains("secret") || error.contains("314159");
            assert!(error.contains(expected) && !has_secret, "{error}");
        }
    }

    #[test]
    fn a_mutated_file_is_refused_or_round_trips() {
        let mut config = NodeConfig::parse_toml(REQUIRED_KEYS).unwrap();
        let address = "localhost:9101".to_owned();
        config.network.peers.push(PeerConfig { identity: NodeIdentity([1; 32]), address });
        config.network.observers.push(NodeIdentity([2; 32]));
        let text = toml::to_string(&config).unwrap();
        fuzz_text_parser(&mut StdRng::seed_from_u64(1), &text, 10_000, |bytes| {
            let result = NodeConfig::parse_toml(&decode_text(bytes));
            match &result {
                Ok(config) => assert_eq!(
                    NodeConfig::parse_toml(&toml::to_string(config).unwrap()).unwrap(),
                    *config
                ),
                // Formatting slices the text to show the error's position.
                Err(error) => assert!(!format!("{error:#}").is_empty()),
            }
            result.is_ok()
        });
    }
}
