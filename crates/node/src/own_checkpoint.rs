//! The trusted checkpoint that a node keeps for itself, beside `audit_log`. So the loss of `data_dir` does
//! not expose it to the keys of the sets that it has seen retire.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
};

use anyhow::Context as _;
use slotfin_storage::{DataDirectory, EpochStore};
use slotfin_types::{Epoch, Handover, ValidatorSets};

use crate::{NodeConfig, membership::read_handovers};

/// Replaces the file on a thread of its own, so that a slow volume delays no handover.
#[derive(Clone)]
pub(crate) struct OwnCheckpoint(Option<mpsc::SyncSender<()>>);

fn find_path(config: &NodeConfig) -> Option<PathBuf> {
    let audit_log = config.audit_log.as_ref().filter(|path| path.is_file() || !path.exists());
    audit_log.map(|path| path.with_extension("checkpoint.json"))
}

/// Extends `sets` by the later handovers of the node's own checkpoint, as far as they continue it and
/// `store` has not rejected them. Returns all handovers of that file.
pub fn load_own_checkpoint(
    config: &NodeConfig,
    sets: &ValidatorSets,
    store: &EpochStore,
) -> anyhow::Result<Vec<Handover>> {
    let Some(path) = find_path(config).filter(|path| path.exists()) else { return Ok(Vec::new()) };
    let handovers = read_handovers(&path)
        .with_context(|| format!("cannot load the node's own checkpoint {}", path.display()))?;
    for (epoch, handover) in (1..).map(Epoch).zip(&handovers) {
        match sets.get_for_epoch(epoch) {
            Some(known) if *known.get_anchor_header() == handover.header => {}
            None if !store.is_rejected(handover.header.compute_root())? => {
                let Ok(next) = sets.get_latest().apply_handover(handover.clone().into()) else {
                    break;
                };
                sets.append_spec(Arc::new(next));
            }
            _ => break,
        }
    }
    Ok(handovers)
}

fn write_handovers(path: &Path, handovers: &[Arc<Handover>]) -> io::Result<()> {
    let temporary_path = path.with_extension("partial");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(&Vec::from_iter(handovers.iter().map(Arc::as_ref)))?)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// Makes the file at `path`, which has `saved_headers`, equal to `sets` at each of `requests`.
fn run_writer(
    path: PathBuf,
    mut saved_headers: Vec<slotfin_types::BlockHeader>,
    sets: ValidatorSets,
    requests: mpsc::Receiver<()>,
) {
    for () in requests {
        let handovers = sets.list_handovers(Epoch(0), sets.get_latest().epoch);
        let headers = Vec::from_iter(handovers.iter().map(|handover| handover.header));
        if headers != saved_headers {
            match write_handovers(&path, &handovers) {
                Ok(()) => saved_headers = headers,
                Err(error) => tracing::warn!(%error, "cannot write {}", path.display()),
            }
        }
    }
}

impl OwnCheckpoint {
    /// Extends `sets`, which hold the handovers of `directory`, by those of the file.
    pub fn open(
        config: &NodeConfig,
        sets: &ValidatorSets,
        directory: &DataDirectory,
    ) -> anyhow::Result<Self> {
        let Some(path) = find_path(config) else { return Ok(Self(None)) };
        let stored_epoch = sets.get_latest().epoch;
        let handovers = load_own_checkpoint(config, sets, &EpochStore::new(directory))?;
        let epoch = sets.get_latest().epoch;
        if epoch > stored_epoch {
            tracing::warn!(
                "data_dir has epoch {stored_epoch}, but {} proves epoch {epoch}",
                path.display()
            );
        }
        let (sender, requests) = mpsc::sync_channel(1);
        let (headers, sets) = (handovers.iter().map(|it| it.header).collect(), sets.clone());
        let builder = std::thread::Builder::new().name("checkpoint".into());
        builder.spawn(move || run_writer(path, headers, sets, requests))?;
        Ok(Self(Some(sender)))
    }

    /// Has the file follow the node's epoch. A request that already waits covers this one.
    pub fn request_update(&self) {
        self.0.iter().for_each(|sender| _ = sender.try_send(()));
    }
}
