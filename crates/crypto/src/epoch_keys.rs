//! The decoded keys of every epoch, and the signatures of changes and handovers.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use blst::min_sig::PublicKey;
use parking_lot::Mutex;
use rayon::prelude::*;
use slotfin_types::{
    BlsPublicKey, BlsSignature, Certificate, ChainSpec, Change, ChangeError, ChangeVerifier, Epoch,
    Hash, NodeIdentity, NodeIndex, NodeSignature, Parallelism, PartialCertificate, SignedChange,
    SignedProposal, ValidatorSet, ValidatorSets, Verified,
};

use crate::{ValidatorKeys, bls, validator_keys::POSSESSION_BATCH_SIZE, verify_identity_signature};

/// The number of epochs whose decoded keys stay in memory.
const MAX_CACHED_EPOCHS: usize = 3;

type ProvenKeys = HashMap<(BlsPublicKey, BlsSignature), PublicKey>;
/// `None` for a set with an invalid key, which no verified handover yields.
type LazyKeys = Arc<OnceLock<Option<Arc<ValidatorKeys>>>>;

/// Checks each signature against the validator set of the epoch that it names.
#[derive(Debug)]
pub struct EpochKeys {
    sets: ValidatorSets,
    tables: Mutex<BTreeMap<Epoch, LazyKeys>>,
    /// The new keys of the last verified change, so that its epoch starts without decoding them.
    proven_keys: Mutex<Arc<ProvenKeys>>,
}

impl EpochKeys {
    /// `keys` are those of one epoch of `sets`. The others are decoded on first use.
    pub fn new(sets: ValidatorSets, keys: ValidatorKeys) -> Self {
        let entry = (keys.get_epoch(), Arc::new(OnceLock::from(Some(Arc::new(keys)))));
        Self { sets, tables: Mutex::new([entry].into()), proven_keys: Mutex::default() }
    }

    /// The sets whose keys these are.
    pub fn get_sets(&self) -> &ValidatorSets {
        &self.sets
    }

    fn get_keys(&self, epoch: Epoch) -> Option<Arc<ValidatorKeys>> {
        let spec = self.sets.get_for_epoch(epoch)?;
        let mut tables = self.tables.lock();
        if tables.len() >= MAX_CACHED_EPOCHS && !tables.contains_key(&epoch) {
            tables.pop_first();
        }
        let table = tables.entry(epoch).or_default().clone();
        let nearest = (tables.values().filter_map(|table| table.get()?.clone()))
            .min_by_key(|keys| keys.get_epoch().0.abs_diff(epoch.0));
        drop(tables);
        table.get_or_init(|| self.decode_keys(&spec, nearest).map(Arc::new)).clone()
    }

    /// Decodes only the keys that neither `nearest` nor the last change has. It stays on the calling
    /// thread: a rayon worker that waited here could steal a job that waits for these keys.
    fn decode_keys(
        &self,
        spec: &ChainSpec,
        nearest: Option<Arc<ValidatorKeys>>,
    ) -> Option<ValidatorKeys> {
        let mut known_keys = ProvenKeys::clone(&self.proven_keys.lock());
        if let Some(keys) = nearest
            && let Some(spec) = self.sets.get_for_epoch(keys.get_epoch())
        {
            let entries = spec.set.validators.iter();
            let entries = entries.map(|entry| (entry.public_key, entry.proof_of_possession));
            known_keys.extend(entries.zip(keys.get_points().iter().copied()));
        }
        let keys = spec.set.validators.iter().map(|entry| {
            let known_key = known_keys.get(&(entry.public_key, entry.proof_of_possession));
            known_key.copied().or_else(|| PublicKey::uncompress(&entry.public_key.0).ok())
        });
        Some(ValidatorKeys::from_keys(spec, keys.collect::<Option<_>>()?))
    }

    /// See [`ValidatorKeys::verify_proposal`].
    pub fn verify_proposal(&self, signed: SignedProposal) -> Option<Verified<SignedProposal>> {
        self.get_keys(signed.proposal.get_epoch())?.verify_proposal(signed)
    }

    /// See [`ValidatorKeys::verify_partial`].
    pub fn verify_partial(
        &self,
        partial: PartialCertificate,
    ) -> Option<Verified<PartialCertificate>> {
        self.get_keys(partial.vote.target.round.to_epoch())?.verify_partial(partial)
    }

    /// Checks the proofs of possession that are in `next` and not in `current`.
    fn verify_new_keys(
        &self,
        current: &ValidatorSet,
        next: &ValidatorSet,
        parallelism: Parallelism,
    ) -> Result<(), String> {
        let current_entries: HashSet<_> = (current.validators.iter())
            .map(|entry| (entry.public_key, entry.proof_of_possession))
            .collect();
        let new_entries: Vec<_> = (next.validators.iter())
            .map(|entry| (entry.node, (entry.public_key, entry.proof_of_possession)))
            .filter(|(_, entry)| !current_entries.contains(entry))
            .collect();
        let cached_keys = self.proven_keys.lock().clone();
        if new_entries.iter().all(|(_, entry)| cached_keys.contains_key(entry)) {
            return Ok(());
        }
        let batches: Vec<_> = (new_entries.chunk_by(|left, right| left.0 == right.0))
            .flat_map(|entries| entries.chunks(POSSESSION_BATCH_SIZE))
            .collect();
        let verify_batch = |batch: &[(NodeIndex, (BlsPublicKey, BlsSignature))]| {
            let proofs: Vec<_> = batch.iter().map(|(_, (_, proof))| *proof).collect();
            let keys = batch.iter().map(|(_, (key, _))| PublicKey::key_validate(&key.0).ok());
            (keys.collect::<Option<Vec<_>>>())
                .filter(|keys| bls::verify_possession_batch(&proofs, keys))
                .ok_or_else(|| {
                    let node = batch[0].0;
                    format!("node {node} has an invalid public_key or proof_of_possession")
                })
        };
        let keys: Result<Vec<_>, _> = match parallelism {
            Parallelism::CallingThread => batches.into_iter().map(verify_batch).collect(),
            Parallelism::AllCores => batches.into_par_iter().map(verify_batch).collect(),
        };
        let entries = new_entries.iter().map(|(_, entry)| *entry);
        *self.proven_keys.lock() = Arc::new(entries.zip(keys?.into_iter().flatten()).collect());
        Ok(())
    }
}

fn verify_node_signatures(
    field: &str,
    signatures: &[NodeSignature],
    digest: Hash,
    get_key: impl Fn(NodeIndex) -> Option<[u8; 32]>,
) -> Result<(), String> {
    signatures.iter().try_for_each(|NodeSignature { node, signature }| {
        get_key(*node)
            .is_some_and(|key| verify_identity_signature(&NodeIdentity(key), &digest, &signature.0))
            .then_some(())
            .ok_or_else(|| format!("{field} has an invalid signature of node {node}"))
    })
}

impl ChangeVerifier for EpochKeys {
    fn verify_certificate(&self, certificate: &Certificate) -> bool {
        (certificate.get_epoch().and_then(|epoch| self.get_keys(epoch)))
            .is_some_and(|keys| keys.verify_certificate_signatures(certificate))
    }

    fn verify_change_signatures(
        &self,
        signed: &SignedChange,
        current: &ValidatorSet,
        next: &ValidatorSet,
        parallelism: Parallelism,
    ) -> Result<(), ChangeError> {
        let id = signed.change.compute_id();
        let digest = Change::compute_approval_digest(&id);
        let get_operator_key = |node| Some(current.get_member(node)?.operator_key.0);
        verify_node_signatures("approvals", &signed.approvals, digest, get_operator_key)
            .map_err(ChangeError::Invalid)?;
        let digest = Change::compute_acceptance_digest(&id);
        let get_identity = |node| Some(next.get_member(node)?.identity.0);
        verify_node_signatures("acceptances", &signed.acceptances, digest, get_identity)
            .map_err(ChangeError::Invalid)?;
        self.verify_new_keys(current, next, parallelism).map_err(ChangeError::Invalid)
    }
}
