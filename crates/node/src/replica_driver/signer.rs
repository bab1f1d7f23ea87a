//! The only holder of the validators' secret keys. A signature leaves it after the watermarks are
//! fsynced (R5) and the audit line is written.

use std::{path::Path, sync::Arc};

use anyhow::{Context as _, ensure};
use crossbeam_channel::{Sender, bounded};
use slotfin_crypto::NodeSecrets;
use slotfin_replica::{ReplicaInput, SignRequest};
use slotfin_storage::{DataDirectory, WatermarkFile};
use slotfin_types::{ChainSpec, NodeIndex, Watermarks};

use super::audit_log::AuditLog;
use crate::{spawn_core_thread, threads::ThreadCounts};

/// A slot has three requests, so the queue fills, and the node stops, only if the disk hangs.
const MAX_QUEUED_REQUESTS: usize = 256;

pub(crate) struct Signer {
    spec: Arc<ChainSpec>,
    node: NodeIndex,
    secrets: NodeSecrets,
    watermark_file: WatermarkFile,
    audit_log: Option<AuditLog>,
    /// Not the global pool, where votes would wait behind payment signatures.
    thread_pool: rayon::ThreadPool,
}

impl Signer {
    /// `secrets` must have passed `check_validators` for `node`.
    pub fn open(
        spec: Arc<ChainSpec>,
        node: NodeIndex,
        secrets: NodeSecrets,
        directory: &DataDirectory,
        audit_path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let thread_pool = rayon::ThreadPoolBuilder::new()
            .num_threads(ThreadCounts::from_available_cores().signing)
            .thread_name(|_| "signing".into())
            .build()
            .context("cannot start the signing threads")?;
        let watermark_file = WatermarkFile::open(directory)?;
        let audit_log = audit_path.map(AuditLog::open).transpose()?;
        Ok(Self { spec, node, secrets, watermark_file, audit_log, thread_pool })
    }

    pub fn get_watermarks(&self) -> Watermarks {
        self.watermark_file.get_watermarks()
    }

    /// Starts the thread that answers requests in order.
    pub fn start_thread(
        mut self,
        results: Sender<ReplicaInput>,
    ) -> Sender<(Watermarks, SignRequest)> {
        let (sender, requests) = bounded(MAX_QUEUED_REQUESTS);
        spawn_core_thread("signer", move || {
            loop {
                let (watermarks, request) = requests.recv()?;
                results.send(self.sign_request(watermarks, &request)?)?;
            }
        });
        sender
    }

    /// Computes the signatures while the fsync is in progress.
    fn sign_request(
        &mut self,
        watermarks: Watermarks,
        request: &SignRequest,
    ) -> anyhow::Result<ReplicaInput> {
        ensure!(is_covered(request, watermarks), "{watermarks:?} do not cover the signing request");
        let mut signed = None;
        self.thread_pool
            .in_place_scope(|scope| {
                scope.spawn(|_| {
                    signed = compute_signatures(&self.spec, self.node, &self.secrets, request)
                });
                self.watermark_file.save(watermarks)
            })
            .context("cannot save the signing watermarks")?;
        if let Some(audit_log) = &mut self.audit_log {
            audit_log.append_line(self.spec.membership.get_validators(self.node), request)?;
        }
        signed.context("a node without validators was asked to sign a proposal")
    }
}

fn is_covered(request: &SignRequest, watermarks: Watermarks) -> bool {
    match request {
        SignRequest::Vote(vote) => {
            vote.source.round <= watermarks.source_round
                && vote.target.round <= watermarks.target_round
        }
        SignRequest::Proposal(proposal) => proposal.header.slot <= watermarks.proposal_slot,
    }
}

fn compute_signatures(
    spec: &ChainSpec,
    node: NodeIndex,
    secrets: &NodeSecrets,
    request: &SignRequest,
) -> Option<ReplicaInput> {
    match request.clone() {
        SignRequest::Vote(vote) => {
            Some(ReplicaInput::VotesSigned(secrets.sign_votes(spec, node, vote)))
        }
        SignRequest::Proposal(proposal) => secrets
            .sign_proposal(&spec.chain_id, *proposal)
            .map(|signed| ReplicaInput::ProposalSigned(Box::new(signed))),
    }
}

#[cfg(test)]
mod tests {
    use slotfin_storage::MemoryDisk;
    use slotfin_types::{Checkpoint, Genesis, Hash, Round, Slot, ValidatorIndex, Vote};

    use super::*;

    const WATERMARKS: Watermarks =
        Watermarks { source_round: Round(4), target_round: Round(6), proposal_slot: Slot(0) };
    const REQUEST: SignRequest = SignRequest::Vote(Vote {
        source: Checkpoint { round: Round(4), root: Hash([1; 32]) },
        target: Checkpoint { round: Round(6), root: Hash([2; 32]) },
    });

    fn open_signer(disk: &MemoryDisk, audit_path: Option<&Path>) -> Signer {
        let node = NodeIndex(0);
        let spec = Arc::new(ChainSpec::new(Genesis::without_keys(1, [(node, 1)])).unwrap());
        let directory = DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap();
        let secrets = NodeSecrets::derive_devnet(node, &[ValidatorIndex(0)]);
        Signer::open(spec, node, secrets, &directory, audit_path).unwrap()
    }

    #[test]
    fn the_watermarks_of_a_released_signature_survive_power_loss() {
        for seed in 0..16 {
            let disk = MemoryDisk::default();
            open_signer(&disk, None).sign_request(WATERMARKS, &REQUEST).unwrap();
            disk.lose_power(seed);
            assert_eq!(open_signer(&disk, None).get_watermarks(), WATERMARKS, "seed {seed}");
        }
    }

    #[test]
    fn nothing_is_released_after_a_failed_write_or_above_the_watermarks() {
        let disk = MemoryDisk::default();
        let mut signer = open_signer(&disk, None);
        assert!(signer.sign_request(Watermarks::default(), &REQUEST).is_err());
        disk.fail_after(0);
        assert!(signer.sign_request(WATERMARKS, &REQUEST).is_err());
    }

    #[test]
    fn the_audit_line_has_the_documented_fields_and_replaces_a_torn_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("audit.jsonl");
        std::fs::write(&path, "{}\n{\"kind\":\"vo").unwrap();
        open_signer(&MemoryDisk::default(), Some(&path))
            .sign_request(WATERMARKS, &REQUEST)
            .unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        let line: serde_json::Value =
            serde_json::from_str(text.strip_prefix("{}\n").unwrap()).unwrap();
        let (source_root, target_root) = ("01".repeat(32), "02".repeat(32));
        let expected = serde_json::json!({
            "kind": "vote", "validators": [0], "slot": 3, "head": target_root,
            "source_round": 4, "source_root": source_root,
            "target_round": 6, "target_root": target_root,
        });
        assert_eq!(line, expected);
    }
}
