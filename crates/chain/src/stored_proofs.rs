//! Brings stored certificates within the limits that peers and receipt verifiers enforce. A data
//! directory or a trusted checkpoint of an earlier release can hold certificates of any size.

use std::sync::Arc;

use slotfin_storage::{ChainStore, EpochStore, StorageError, StoredChain};
use slotfin_types::{
    Certificate, CertifiedCheckpoint, Epoch, Handover, Membership, Prover, ValidatorSets,
};

use crate::ChainSetup;

fn is_within_limits(membership: &Membership, certificate: &Certificate) -> bool {
    Certificate::check_limits(membership, &certificate.pieces).is_ok()
}

/// A proof of the same block as the finality proof `stored` that is within the limits. `None` if
/// that needs a proving job; the proof of a descendant then takes its place.
pub fn select_servable_proof(
    sets: &ValidatorSets,
    stored: CertifiedCheckpoint,
) -> Option<CertifiedCheckpoint> {
    let spec = sets.get_for_round(stored.checkpoint.round)?;
    if is_within_limits(&spec.membership, &stored.certificate) {
        return Some(stored);
    }
    let next_spec = sets.get_for_epoch(spec.epoch + 1);
    match next_spec.filter(|next| next.anchor.root == stored.checkpoint.root) {
        Some(next) => next.get_terminal_finality(),
        None => stored.certificate.minimize(&spec.membership).ok()?.get_finality(),
    }
    .filter(|proof| is_within_limits(&spec.membership, &proof.certificate))
}

/// Minimizes `stored`, and if that is not enough, merges the pieces of each vote message at the
/// modelled cost (R10). `None` if `stored` is within the limits, or cannot be brought within them.
pub fn shrink_certificate(
    membership: &Membership,
    prover: &dyn Prover,
    stored: &Certificate,
) -> Option<Certificate> {
    let error = Certificate::check_limits(membership, &stored.pieces).err()?;
    let minimal = stored.minimize(membership).ok()?;
    let mut certificate = Certificate::clone(minimal.get_certificate());
    if !is_within_limits(membership, &certificate) {
        tracing::warn!(%error, "merging the pieces of a stored certificate, which can take minutes");
        let pieces = certificate.pieces.into_iter().map(|piece| prover.verify_partial(piece));
        let mut pieces = pieces.collect::<Option<Vec<_>>>()?;
        pieces.sort_by_key(|piece| piece.vote);
        let groups = pieces.chunk_by(|left, right| left.vote == right.vote);
        let proofs = groups.map(|inputs| Some(prover.prove_votes(inputs, 1.0)?.into_inner()));
        certificate = Certificate { pieces: proofs.collect::<Option<_>>()? };
    }
    let is_equivalent = certificate.get_justified(membership)
        == Ok(minimal.get_target().to_vote_round())
        && certificate.get_finalized(membership)
            == minimal.get_finalizing_vote().map(|vote| vote.source);
    is_equivalent.then_some(certificate)
}

/// Shrinks the proofs of the handovers in `setup.sets`, and saves those that became smaller.
fn shrink_handovers(setup: &ChainSetup) -> Result<(), StorageError> {
    let (sets, mut store) = (&setup.sets, EpochStore::new(&setup.directory));
    for handover in sets.list_handovers(Epoch(0), sets.get_latest().epoch) {
        let spec = sets.get_for_height(handover.header.height);
        if let Some(finality_proof) =
            shrink_certificate(&spec.membership, &*setup.prover, &handover.finality_proof)
            && setup.verifier.verify_certificate(&finality_proof)
            && let Ok(next) =
                spec.apply_handover(Arc::new(Handover { finality_proof, ..(*handover).clone() }))
        {
            store.save_handover(&next)?;
            sets.replace_handover(Arc::new(next));
        }
    }
    Ok(())
}

/// Shrinks every certificate that a recovering peer cannot do without: the handovers, and the tip's
/// proof and the lock in `stored`.
pub(crate) fn shrink_stored_proofs(
    setup: &ChainSetup,
    store: &mut ChainStore,
    stored: &mut StoredChain,
) -> Result<(), StorageError> {
    shrink_handovers(setup)?;
    if let Some(finality) = &mut stored.finality
        && let Some(proof) = select_servable_proof(&setup.sets, finality.clone())
        && proof.checkpoint == finality.checkpoint
    {
        *finality = proof;
    }
    for certified in [&mut stored.finality, &mut stored.lock].into_iter().flatten() {
        if let Some(spec) = setup.sets.get_for_round(certified.checkpoint.round)
            && let Some(certificate) =
                shrink_certificate(&spec.membership, &*setup.prover, &certified.certificate)
            && setup.verifier.verify_certificate(&certificate)
        {
            certified.certificate = Arc::new(certificate);
        }
    }
    stored.finality.iter().try_for_each(|finality| store.save_root_proof(finality))
}
