//! Which payments still lack a terminal status, and which ids and accounts the final reads ask about.
//! The drain phase needs this while the run is live; the verdict comes from the records alone.

use std::collections::{BTreeMap, HashMap, HashSet, hash_map::Entry};

use slotfin_types::{AccountKey, Height, PaymentId, Slot};

use crate::history::{BlockSample, ChainPayment, Submission, SubmissionOutcome};

/// The final reads cover every account of a run that touches no more than this.
const MAX_SAMPLED_ACCOUNTS: usize = 100_000;
/// The number of ids that are kept for each of the three terminal statuses.
const MAX_SAMPLED_IDS: usize = 300;

/// A uniform sample of a stream of ids.
#[derive(Default)]
struct Reservoir {
    ids: Vec<PaymentId>,
    seen_count: usize,
}

impl Reservoir {
    fn add_id(&mut self, id: PaymentId) {
        self.seen_count += 1;
        if self.ids.len() < MAX_SAMPLED_IDS {
            self.ids.push(id);
        } else if let Some(entry) = self.ids.get_mut(rand::random_range(0..self.seen_count)) {
            *entry = id;
        }
    }
}

#[derive(Default)]
pub(super) struct Tracker {
    /// By expiry slot, with the number of each id's submissions that are open or acknowledged.
    undecided: BTreeMap<Slot, HashMap<PaymentId, u8>>,
    /// By expiry slot, the included ids, with whether each was paid. It
    /// is `None` unless generators report their submissions, which may be after the block.
    included: Option<BTreeMap<Slot, HashMap<PaymentId, bool>>>,
    finalized: Reservoir,
    declined: Reservoir,
    expired: Reservoir,
    pub(super) accounts: HashSet<AccountKey>,
    /// The payment lists up to this height are recorded.
    pub(super) listed_height: Height,
}

impl Tracker {
    /// A tracker that takes [`Tracker::add_remote_submissions`].
    pub(super) fn for_generators() -> Self {
        Self { included: Some(BTreeMap::new()), ..Self::default() }
    }

    /// Takes complete submissions of a generator, before or after their blocks.
    pub(super) fn add_remote_submissions(&mut self, submissions: &[Submission]) {
        for &Submission { id, outcome, .. } in submissions {
            let slot = id.get_expiry_slot();
            match self.included.as_ref().and_then(|included| included.get(&slot)?.get(&id)) {
                Some(true) => self.finalized.add_id(id),
                Some(false) => self.declined.add_id(id),
                None if outcome == SubmissionOutcome::Acknowledged => {
                    self.add_payments([id].into_iter())
                }
                None => {}
            }
        }
    }

    /// Must precede the first attempt of each submission.
    pub(super) fn add_payments(&mut self, ids: impl Iterator<Item = PaymentId>) {
        for id in ids {
            *self.undecided.entry(id.get_expiry_slot()).or_default().entry(id).or_default() += 1;
        }
    }

    pub(super) fn complete_submissions(&mut self, submissions: &[Submission]) {
        for Submission { id, outcome, .. } in submissions {
            if *outcome != SubmissionOutcome::Acknowledged
                && let Some(ids) = self.undecided.get_mut(&id.get_expiry_slot())
                && let Entry::Occupied(mut entry) = ids.entry(*id)
            {
                *entry.get_mut() -= 1;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
        }
    }

    /// Takes a part of the next block's list.
    pub(super) fn include_payments(&mut self, payments: &[ChainPayment]) {
        for payment in payments {
            let ids = self.undecided.get_mut(&payment.id.get_expiry_slot());
            if ids.and_then(|ids| ids.remove(&payment.id)).is_some() {
                let sample = if payment.is_paid { &mut self.finalized } else { &mut self.declined };
                sample.add_id(payment.id);
            }
            if let Some(included) = &mut self.included {
                included
                    .entry(payment.id.get_expiry_slot())
                    .or_default()
                    .insert(payment.id, payment.is_paid);
            }
            if self.accounts.len() < MAX_SAMPLED_ACCOUNTS {
                self.accounts.extend([payment.sender, payment.recipient]);
            }
        }
    }

    pub(super) fn complete_block(&mut self, block: &BlockSample) {
        self.listed_height = block.height;
        if let Some(included) = &mut self.included {
            included.retain(|expiry_slot, _| *expiry_slot > block.slot);
        }
        let unexpired = self.undecided.split_off(&(block.slot + 1));
        for ids in std::mem::replace(&mut self.undecided, unexpired).into_values() {
            ids.into_keys().for_each(|id| self.expired.add_id(id));
        }
    }

    pub(super) fn count_undecided(&self) -> usize {
        self.undecided.values().map(HashMap::len).sum()
    }

    pub(super) fn list_sampled_ids(&self) -> Vec<PaymentId> {
        [&self.finalized, &self.declined, &self.expired].map(|sample| &sample.ids[..]).concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_remote_submission_may_arrive_before_or_after_its_block() {
        let submissions =
            [Submission { outcome: SubmissionOutcome::Acknowledged, ..Submission::default() }];
        let mut tracker = Tracker::for_generators();
        tracker.add_remote_submissions(&submissions);
        assert_eq!(tracker.count_undecided(), 1);
        tracker.include_payments(&[ChainPayment::default()]);
        tracker.add_remote_submissions(&submissions);
        assert_eq!(tracker.count_undecided(), 0);
    }
}
