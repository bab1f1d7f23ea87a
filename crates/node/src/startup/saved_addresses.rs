//! Keeps the members' addresses in `data_dir`, so that a node finds peers that have moved. A failed
//! write does not stop the node. A failed read does, because the next write would replace them.

use std::time::Duration;

use slotfin_network::{Network, ProbeTarget, SavedAddresses};
use slotfin_storage::{DataDirectory, RealDisk, StorageError, ValueFile};
use ssz::Encode as _;

use crate::{NodeConfig, threads::LowPriority};

const FILE_NAME: &str = "addresses";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the writes that a peer can cause by changing its record.
const BYTES_PER_MS: u64 = 20;

pub(super) fn read_saved_addresses(config: &NodeConfig) -> Result<SavedAddresses, StorageError> {
    Ok(ValueFile::read_value(&RealDisk::new(&config.data_dir), FILE_NAME)?.unwrap_or_default())
}

impl NodeConfig {
    /// Each address that the node would dial, once.
    pub fn list_probe_targets(&self) -> Result<Vec<ProbeTarget>, StorageError> {
        let private_networks = self.network.get_address_settings().private_networks;
        let configured = self.network.peers.iter().map(|peer| peer.address.clone().into());
        let saved = read_saved_addresses(self)?.list_probe_targets(&private_networks);
        let mut addresses = std::collections::HashSet::new();
        Ok(configured
            .chain(saved)
            .filter(|it: &ProbeTarget| addresses.insert(it.address.clone()))
            .collect())
    }
}

pub(super) fn start_address_writer(network: Network, directory: DataDirectory) {
    LowPriority::Background.spawn_thread("addresses", move || {
        let (mut file, mut unsaved, mut has_failed) = (None, None, false);
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let Some(addresses) = network.take_address_changes().or(unsaved.take()) else {
                continue;
            };
            let open_file = || ValueFile::open(&directory, FILE_NAME).map(|(file, _)| file);
            let result = (file.take().map_or_else(open_file, Ok))
                .and_then(|opened| file.insert(opened).save_value(&addresses));
            let delay_ms = addresses.ssz_bytes_len() as u64 / BYTES_PER_MS;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot save the addresses of peers");
            }
            has_failed = result.is_err();
            unsaved = has_failed.then_some(addresses);
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
    });
}
