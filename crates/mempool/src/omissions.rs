//! A voter's verdict on the payments that a proposed block omits.
//!
//! A block must hold the expected batches that [`crate::selection`] gives any proposer, whatever other
//! batches that proposer has. A block's size therefore excuses only what a flood could have displaced.
//! `journal/false-omissions.md` compares other rules.

use std::collections::BTreeMap;

use slotfin_ledger::{Inclusion, PreparedPayment};
use slotfin_types::{Membership, split_units};

use crate::memory::Owner;

/// A block may omit this fraction of the batches that are expected for the first time, because a
/// proposer can lack some. It is a mean over the origins by stake, so a flood does not raise it.
const TOLERATED_FRACTION: f64 = 1.0 / 8.0;
/// A batch counts in proportion to its age, up to this fraction of a slot. A proposer on a lossy link, or
/// just after a pause, lacks the latest batches of all origins.
const FULL_WEIGHT_AGE: f64 = 0.5;
/// The same on limited uplinks, where a proposer takes only what its voters hold or can fetch in time.
const LIMITED_UPLINK_FRACTION: f64 = 1.0 / 2.0;
/// Half of a full block is shared by stake. A voter relies on this fraction of the block, because due
/// batches precede the shares. It does not rely on the half for the oldest batches: a faulty origin can
/// fill that with batches that expire, or that reached the proposer first and never reach a quorum.
const GUARANTEED_BLOCK_DIVISOR: usize = 4;

/// A batch of the voter's pool.
pub(crate) struct HeldBatch<'a> {
    pub payments: &'a [PreparedPayment],
    pub owner: Owner,
    /// For how many slots the batch had been expected at the start of the block's slot.
    pub expected_age: Option<f64>,
    pub has_grant: bool,
    /// A number that the proposer cannot predict. It selects the unit that stands for the batch.
    pub sample_number: usize,
}

impl HeldBatch<'_> {
    /// Whether the proposers of `slot_count` earlier slots were expected to include the batch.
    fn has_missed_slots(&self, slot_count: u8) -> bool {
        self.expected_age.is_some_and(|age| age >= f64::from(slot_count))
    }

    /// The unit with the entry that `sample_number` selects.
    fn get_sampled_unit(&self) -> &[PreparedPayment] {
        let index = self.sample_number % self.payments.len();
        let is_start = |start: &usize| {
            !self.payments[*start].payment.continues_transaction(&self.payments[*start - 1].payment)
        };
        let start = (1..=index).rfind(is_start).unwrap_or(0);
        split_units(&self.payments[start..]).next().unwrap_or_default()
    }
}

/// The payments of one origin, estimated from one unit of each batch.
#[derive(Default)]
struct OriginCounts {
    /// In the block.
    included_count: usize,
    /// In the block, and expected.
    expected_count: usize,
    /// Required, and not in the block.
    omitted_count: usize,
    /// The same, weighted by age.
    omitted_weight: f64,
}

/// What a block omits of the payments that it must hold.
#[derive(Debug, Default)]
pub(crate) struct Omissions {
    /// The payments that are expected for the first time, estimated from one unit of each batch.
    pub new_count: usize,
    /// Their fraction of each origin's expected payments, weighted by age, as a mean by stake.
    pub new_fraction: f64,
    /// Whether it omits a payment that an earlier proposer was expected to include.
    pub is_repeated: bool,
}

impl Omissions {
    /// Compares `batches` with a block of `block_size` payments, to which any proposer could have added
    /// `free_count` more.
    pub fn find<'a>(
        membership: &Membership,
        block_size: usize,
        free_count: usize,
        batches: impl Iterator<Item = HeldBatch<'a>>,
        get_inclusion: impl Fn(&PreparedPayment) -> Inclusion,
    ) -> Self {
        let mut origins = BTreeMap::<Owner, OriginCounts>::new();
        let (mut old_count, mut unproven_batches) = (0, Vec::new());
        for batch in batches.filter(|batch| !batch.payments.is_empty()) {
            let (payment_count, is_old) = (batch.payments.len(), batch.has_missed_slots(1));
            let inclusion = get_inclusion(&batch.get_sampled_unit()[0]);
            if inclusion == Inclusion::Included {
                let counts = origins.entry(batch.owner).or_default();
                counts.included_count += payment_count;
                counts.expected_count += payment_count * usize::from(batch.expected_age.is_some());
                old_count += payment_count * usize::from(is_old);
            }
            if is_old || (inclusion == Inclusion::Omitted && batch.expected_age.is_some()) {
                unproven_batches.push(batch);
            }
        }

        let guaranteed_count = block_size / GUARANTEED_BLOCK_DIVISOR;
        let has_backlog = old_count >= guaranteed_count;
        let mut omissions = Self::default();
        for batch in unproven_batches {
            let counts = origins.entry(batch.owner).or_default();
            let origin_count = counts.included_count + counts.omitted_count + batch.payments.len();
            let is_within_share =
                origin_count as f64 <= batch.owner.get_share(membership) * guaranteed_count as f64;
            let is_guaranteed =
                is_within_share && (!has_backlog || batch.has_grant && batch.has_missed_slots(2));
            let max_unit_size = free_count.max(if is_guaranteed { guaranteed_count } else { 0 });
            if batch.has_missed_slots(1) {
                omissions.is_repeated |= max_unit_size > 0
                    && split_units(batch.payments).any(|unit| {
                        unit.len() <= max_unit_size && get_inclusion(&unit[0]) == Inclusion::Omitted
                    });
            } else if batch.get_sampled_unit().len() <= max_unit_size {
                let weight = batch.expected_age.map_or(0.0, |age| (age / FULL_WEIGHT_AGE).min(1.0));
                counts.omitted_weight += weight * batch.payments.len() as f64;
                counts.omitted_count += batch.payments.len();
                omissions.new_count += batch.payments.len();
            }
        }

        let (mut omitted_share, mut total_share) = (0.0, 0.0);
        for (owner, counts) in origins {
            let total_count = counts.expected_count + counts.omitted_count;
            if total_count > 0 {
                let share = owner.get_share(membership);
                omitted_share += share * counts.omitted_weight / total_count as f64;
                total_share += share;
            }
        }
        omissions.new_fraction = omitted_share / f64::max(total_share, f64::MIN_POSITIVE);
        omissions
    }

    /// Whether honest proposers on limited uplinks omit as much. They also omit payments repeatedly.
    pub fn is_usual_on_limited_uplinks(&self) -> bool {
        self.new_fraction <= LIMITED_UPLINK_FRACTION
    }

    /// Whether voters prefer the block of the next proposer.
    pub fn exceeds_tolerance(&self) -> bool {
        self.is_repeated || self.new_fraction > TOLERATED_FRACTION
    }
}
