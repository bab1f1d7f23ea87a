//! Checks and prepares the parts of downloaded bodies, off the core's thread.

use std::{borrow::Cow, sync::Arc};

use slotfin_ledger::prepare_payments;
use slotfin_types::{BlockHeader, Change, Outcome, Payment, merkle, split_units};

use super::Resources;
use crate::{
    download::BodyPurpose,
    job::{CheckedPart, FetchedBlock, TaskOutput},
    message::BodyPart,
};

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
                || self.pool.has_valid_signatures(&select_whole_units(payments)),
            part: BodyPart { proof: verified_proof, ..part },
            purpose,
            prepared_payments,
        }
    }

    /// `parts` are all parts of the body of `header`, in order.
    pub(super) fn assemble_body(
        &self,
        header: BlockHeader,
        parts: &[Arc<CheckedPart>],
    ) -> TaskOutput {
        let fetched = FetchedBlock::from_parts(self.epochs.get_sets(), header, parts);
        let (purpose, part_length) = (parts[0].purpose, parts[0].part.payments.len());
        let has_valid_signatures = purpose != BodyPurpose::Import
            || self
                .pool
                .has_valid_signatures(&select_spanning_units(&fetched.block.payments, part_length));
        TaskOutput::BodyAssembled { fetched, purpose, has_valid_signatures }
    }
}

/// The payments of a part, and the transactions that lie whole in it. Any other entry either spans
/// parts, or belongs to a cut transaction, for which the ledger rejects the block.
fn select_whole_units(entries: &[Payment]) -> Cow<'_, [Payment]> {
    if !entries.iter().any(Payment::is_transaction_entry) {
        return entries.into();
    }
    let is_whole = |unit: &&[Payment]| {
        let info = unit[0].get_entry_info();
        info.is_none_or(|info| info.index == 0 && usize::from(info.entry_count) == unit.len())
    };
    split_units(entries).filter(is_whole).flatten().copied().collect()
}

/// The transactions of a body that span parts of `part_length` entries.
fn select_spanning_units(entries: &[Payment], part_length: usize) -> Vec<Payment> {
    let mut end = 0;
    let is_spanning = |unit: &&[Payment]| {
        end += unit.len();
        (end - unit.len()) / part_length != (end - 1) / part_length
    };
    split_units(entries).filter(is_spanning).flatten().copied().collect()
}
