//! Checks and prepares the parts of downloaded bodies, off the core's thread.

use slotfin_ledger::prepare_payments;
use slotfin_types::{Change, Outcome, merkle};

use super::Resources;
use crate::{download::BodyPurpose, job::CheckedPart, message::BodyPart};

impl Resources {
    pub(super) fn check_body_part(&self, part: BodyPart, purpose: BodyPurpose) -> CheckedPart {
        let BodyPart { request, payments, outcomes, change, proof, .. } = &part;
        let prepared_payments = match purpose {
            BodyPurpose::Backfill => Vec::new(),
            _ => prepare_payments(&self.chain_id, &self.state, payments),
        };
        let compute_leaf = |(index, outcome): (usize, &Outcome)| match prepared_payments.get(index)
        {
            Some(prepared) if *outcome == Outcome::Paid => prepared.paid_leaf,
            _ => payments[index].compute_leaf(*outcome),
        };
        let change_leaf =
            change.iter().map(|signed| Change::compute_leaf(&signed.change.compute_id()));
        let leaves = outcomes.iter().enumerate().map(compute_leaf).chain(change_leaf);
        let verified_proof = (proof.as_ref().filter(|proof| proof.checkpoint.root == request.root))
            .and_then(|proof| self.epochs.verify_finality_proof(proof));
        let has_valid_attachments = verified_proof.is_some() == proof.is_some()
            && change
                .iter()
                .all(|signed| self.epochs.is_valid_change(signed, purpose.is_finalized()));
        CheckedPart {
            root: has_valid_attachments.then(|| merkle::compute_root(leaves.collect())),
            has_valid_signatures: purpose != BodyPurpose::Import
                || self.pool.has_valid_signatures(payments),
            part: BodyPart { proof: verified_proof, ..part },
            purpose,
            prepared_payments,
        }
    }
}
