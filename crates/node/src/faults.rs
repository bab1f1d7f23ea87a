//! The fault file, through which a test injects faults into a running devnet node.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, ensure};
use serde::{Deserialize, Serialize};
use slotfin_core::Interceptor;
use slotfin_crypto::is_devnet_identity;
use slotfin_network::{LinkFault, Network, NetworkFaults};
use slotfin_types::{ChainSpec, Genesis, NodeIdentity, NodeIndex};
use tokio::sync::watch;

use crate::{Clock, config::MAX_OBSERVERS, spawn_core_thread};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The contents of the fault file. An absent file or key means no fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// The conditions of what this node sends to each peer.
    pub links: Vec<LinkFault>,
    /// The cap on this node's total upload.
    pub upload_mbit_s: Option<f64>,
    /// Added to the system clock.
    pub clock_skew_ms: i64,
    /// Multiplies the CPU time of proving jobs. At least 1.
    pub prover_slowdown: f64,
    /// The name of a behavior of the node's interceptor.
    pub misbehavior: Option<String>,
}

impl Default for FaultSettings {
    fn default() -> Self {
        Self {
            links: Vec::new(),
            upload_mbit_s: None,
            clock_skew_ms: 0,
            prover_slowdown: 1.0,
            misbehavior: None,
        }
    }
}

impl FaultSettings {
    /// `None` if the file still has `last_text`. Parsing the links of a large network takes a millisecond.
    fn read_changed_file(
        path: &Path,
        last_text: &mut Option<String>,
    ) -> anyhow::Result<Option<Self>> {
        let mut read_settings = || {
            let text = match std::fs::read_to_string(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => "{}".into(),
                result => result?,
            };
            if last_text.as_ref() == Some(&text) {
                return Ok(None);
            }
            Self::parse_json(last_text.insert(text)).map(Some)
        };
        read_settings().with_context(|| format!("cannot load fault_file {}", path.display()))
    }

    fn parse_json(text: &str) -> anyhow::Result<Self> {
        let mut deserializer =
            serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'));
        let settings: Self = serde_path_to_error::deserialize(&mut deserializer)?;
        deserializer.end()?;
        let slowdown = settings.prover_slowdown;
        ensure!(
            (1.0..=1e3).contains(&slowdown),
            "prover_slowdown is {slowdown}, expected 1 to 1000"
        );
        if let Some(rate) = settings.upload_mbit_s {
            ensure!(rate >= 0.01, "upload_mbit_s is {rate}, expected at least 0.01");
        }
        for (index, LinkFault { loss_percent, .. }) in settings.links.iter().enumerate() {
            ensure!(
                (0.0..=100.0).contains(loss_percent),
                "links[{index}].loss_percent is {loss_percent}, expected 0 to 100"
            );
        }
        Ok(settings)
    }

    fn apply_faults(
        &self,
        clock: &Clock,
        network: &Network,
        interceptor: Option<&dyn Interceptor>,
    ) -> anyhow::Result<()> {
        match interceptor {
            Some(interceptor) => interceptor.select_behavior(self.misbehavior.as_deref())?,
            None => ensure!(
                self.misbehavior.is_none(),
                "misbehavior is set, but the node has no interceptor"
            ),
        }
        clock.set_skew_ms(self.clock_skew_ms);
        network.set_faults(&NetworkFaults {
            links: self.links.clone(),
            upload_mbit_s: self.upload_mbit_s,
            is_relay_disabled: interceptor.is_some_and(|interceptor| !interceptor.is_relaying()),
        });
        tracing::info!(
            blocked_links = self.links.iter().filter(|link| link.blocked).count(),
            clock_skew_ms = self.clock_skew_ms,
            prover_slowdown = self.prover_slowdown,
            misbehavior = ?self.misbehavior,
            "applied injected faults"
        );
        Ok(())
    }
}

/// Applies `forced_network_size` to `spec`, which must be that of a devnet.
pub(crate) fn force_network_size(
    spec: ChainSpec,
    size: Option<usize>,
) -> anyhow::Result<ChainSpec> {
    let Some(size) = size else { return Ok(spec) };
    ensure!(
        (spec.genesis.nodes.iter().zip(0..))
            .all(|(node, index)| is_devnet_identity(NodeIndex(index), &node.identity)),
        "forced_network_size is {size}, but genesis has an identity that is not a devnet key: the \
         size of a real network cannot be forced"
    );
    ensure!(
        (1..=Genesis::MAX_NODES).contains(&size),
        "forced_network_size is {size}, expected 1 to {}",
        Genesis::MAX_NODES
    );
    Ok(spec.force_network_size(Some(size)))
}

/// Applies the fault file at `path` now and whenever it changes, and publishes its contents.
pub(crate) fn watch_fault_file(
    path: Option<PathBuf>,
    identity: NodeIdentity,
    clock: Clock,
    network: Network,
    interceptor: Option<Arc<dyn Interceptor>>,
) -> anyhow::Result<watch::Receiver<FaultSettings>> {
    let Some(path) = path else { return Ok(watch::channel(FaultSettings::default()).1) };
    // The key of an observer, and a rotated key, may be derived from any index.
    let mut indexes = (0..NodeIndex::OBSERVER.0 + MAX_OBSERVERS as u32).map(NodeIndex);
    ensure!(
        indexes.any(|node| is_devnet_identity(node, &identity)),
        "fault_file is set, but identity {identity} is not a devnet key: faults cannot be injected \
         into a real network"
    );
    let mut last_text = None;
    let settings = FaultSettings::read_changed_file(&path, &mut last_text)?;
    let (sender, receiver) = watch::channel(settings.unwrap_or_default());
    let apply_faults = move |settings: &FaultSettings| {
        settings.apply_faults(&clock, &network, interceptor.as_deref())
    };
    apply_faults(&receiver.borrow())
        .with_context(|| format!("cannot load fault_file {}", path.display()))?;
    let mut was_readable = true;
    spawn_core_thread("faults", move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let result =
                FaultSettings::read_changed_file(&path, &mut last_text).and_then(|settings| {
                    if let Some(settings) =
                        settings.filter(|settings| *settings != *sender.borrow())
                    {
                        apply_faults(&settings)?;
                        sender.send_replace(settings);
                    }
                    Ok(())
                });
            if std::mem::replace(&mut was_readable, result.is_ok())
                && let Err(error) = result
            {
                tracing::warn!("keeping the previous faults: {error:#}");
            }
        }
    });
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng as _, rngs::StdRng};
    use slotfin_fuzz::fuzz_text_parser;

    use super::*;

    #[test]
    fn only_the_size_of_a_devnet_can_be_forced() {
        let mut genesis = Genesis::without_keys(2, [(NodeIndex(0), 1)]);
        let force_size = |genesis: &Genesis, size| {
            force_network_size(ChainSpec::new(genesis.clone()).unwrap(), size)
                .map(|spec| spec.scale.is_large())
                .map_err(|error| error.to_string())
        };
        for index in 0..2 {
            assert_eq!(force_size(&genesis, None), Ok(false));
            assert!(force_size(&genesis, Some(140)).unwrap_err().contains("not a devnet key"));
            genesis.nodes[index as usize].identity =
                slotfin_crypto::NodeSecrets::derive_devnet(NodeIndex(index), &[]).get_identity();
        }
        assert_eq!(force_size(&genesis, Some(140)), Ok(true));
        assert!(force_size(&genesis, Some(usize::MAX)).unwrap_err().contains("expected 1 to 8192"));
    }

    #[test]
    fn absent_keys_mean_no_fault_and_errors_name_the_key() {
        assert_eq!(FaultSettings::parse_json("\u{feff}{}\r\n").unwrap(), FaultSettings::default());
        for (text, expected) in [
            (r#"{"prover_slowdown": 0.5}"#, "prover_slowdown is 0.5"),
            (r#"{"upload_mbit_s": 0}"#, "upload_mbit_s is 0"),
            (r#"{"links": [{"peer": 1, "loss_percent": 101}]}"#, "links[0].loss_percent is 101"),
            (r#"{"links": [{"peer": 1, "delay_ms": -1}]}"#, "links[0].delay_ms"),
        ] {
            let error = FaultSettings::parse_json(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn a_mutated_file_is_refused_or_is_valid_json_with_the_same_settings() {
        let link =
            LinkFault { delay_ms: 40, jitter_ms: 5, loss_percent: 1.5, ..Default::default() };
        let settings = FaultSettings {
            links: vec![link],
            upload_mbit_s: Some(100.0),
            misbehavior: Some("withhold".into()),
            ..Default::default()
        };
        let text = serde_json::to_string_pretty(&settings).unwrap();
        fuzz_text_parser(&mut StdRng::seed_from_u64(1), &text, 10_000, |bytes| {
            let text = String::from_utf8_lossy(bytes);
            let Ok(settings) = FaultSettings::parse_json(&text) else { return false };
            let expected = serde_json::from_str(text.trim_start_matches('\u{feff}'));
            assert_eq!(Some(settings), expected.ok(), "{text}");
            true
        });
    }
}
