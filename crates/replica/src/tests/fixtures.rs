//! Values for a network of four nodes with one validator each.

use std::sync::Arc;

use slotfin_types::*;

use crate::{
    ReplicaOutput, ReportKeys, context::Context, lock_tracker::LockTracker, message::Progress,
    pacer::Pacer,
};

pub const SLOT: Slot = Slot(10);
pub const SLOT_START_MS: UnixMs = SLOT.0 * Timing::DEFAULT.slot_ms();
pub const NODE_COUNT: usize = 4;

/// The context of node 0 at the start of `SLOT`.
pub fn create_context() -> Context {
    let validators = (0..NODE_COUNT as u32).map(|index| (NodeIndex(index), 1));
    let spec = ChainSpec::new(Genesis::without_keys(NODE_COUNT, validators)).unwrap();
    Context::new(Arc::new(spec), NodeIndex(0), SLOT_START_MS)
}

pub fn create_pacer(hop_ms: u64) -> Pacer {
    Pacer::new(create_context().spec().clock, Pacing::Eager, hop_ms)
}

pub fn advance_time(context: &mut Context, duration_ms: u64) {
    context.set_time(context.now() + duration_ms);
}

pub fn take_outputs(context: &mut Context) -> Vec<ReplicaOutput> {
    std::iter::from_fn(|| context.pop_output()).collect()
}

pub fn create_progress(lock_round: u64) -> Progress {
    Progress { lock_round: Round(lock_round), finalized_round: Round(0) }
}

/// The raw votes of all validators for `root` in `round`, from genesis.
pub fn create_votes(round: u64, root: Hash) -> PartialCertificate {
    PartialCertificate {
        vote: Vote {
            source: Checkpoint::default(),
            target: Checkpoint { round: Round(round), root },
        },
        signers: (0..NODE_COUNT).collect(),
        signatures: Signatures::Raw(vec![BlsSignature::default(); NODE_COUNT]),
    }
}

pub fn create_certificate(round: u64, root: Hash) -> (Checkpoint, Arc<Certificate>) {
    let votes = create_votes(round, root);
    (votes.vote.target, Arc::new(Certificate { pieces: vec![votes] }))
}

pub fn create_lock_tracker(
    context: &Context,
    lock_certificate: Option<Arc<Certificate>>,
) -> LockTracker {
    let restored = RestoredChain {
        finalized_header: context.spec().genesis_header,
        finality: None,
        lock: lock_certificate.map(|certificate| CertifiedCheckpoint {
            checkpoint: certificate.pieces[0].vote.target,
            certificate,
        }),
        data_loss: None,
        unfinalized_headers: Vec::new(),
    };
    LockTracker::new(context, &restored)
}

/// A child of genesis for `SLOT`.
pub fn create_proposal(context: &Context, proposer: NodeIndex) -> SignedProposal {
    let root = context.spec().genesis_header.compute_root();
    let header = BlockHeader {
        slot: SLOT,
        height: Height(1),
        parent_root: root,
        proposer,
        ..Default::default()
    };
    let proposal = Proposal {
        header,
        lock: Checkpoint { round: Round(0), root },
        roster: Roster { job_time_percents: vec![100; NODE_COUNT], ..Roster::default() },
        manifest: Vec::new(),
    };
    SignedProposal { proposal, signature: BlsSignature::default() }
}

/// Stands for a signature. Only the tests can compute it for a peer.
pub fn compute_test_signature(identity: &NodeIdentity, signing_root: &Hash) -> [u8; 64] {
    [identity.0, signing_root.0].as_flattened().try_into().unwrap()
}

#[derive(Debug)]
pub struct TestKeys;

impl ReportKeys for TestKeys {
    fn sign_root(&self, identity: &NodeIdentity, signing_root: &Hash) -> Option<[u8; 64]> {
        Some(compute_test_signature(identity, signing_root))
    }

    fn verify_roots(&self, entries: &[(NodeIdentity, Hash, [u8; 64])]) -> bool {
        (entries.iter())
            .all(|(identity, root, signature)| *signature == compute_test_signature(identity, root))
    }
}
