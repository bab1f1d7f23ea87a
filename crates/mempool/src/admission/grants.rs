//! Bounds what all origins together acknowledge.
//!
//! An origin's view may be stale, so each holder *grants* a batch only if it fits the holder's own
//! backlog and state, and an acknowledgement needs the grants of a quorum. A denied batch is still stored,
//! reported and proposed, so concurrent batches cannot deadlock.

use slotfin_types::{MAX_CLOCK_SKEW_MS, Slot};

use super::limits::{BATCH_TOLERANCE, StateLimits};
use super::{AdmissionControl, PoolLoad, RESERVED_FRACTION, Usage, is_near_expiry};
use crate::Overload;
use crate::memory::{MIN_SHARES_FRACTION, Owner};
use crate::send_window::MAX_WINDOW_DIVISOR;
use crate::store::BatchStore;
use crate::view::BatchGrant;
use crate::wire::MAX_BATCH_PAYMENTS;

/// A node grants a backlog of this many blocks: that of admission, and one grant window.
pub(crate) const GRANTED_BLOCKS: f64 = 1.75;
/// Under any backlog, it grants an origin its reserved share of this many blocks.
const GRANTED_SHARE_BLOCKS: f64 = 2.0;
/// Each tier of minimum shares has this fraction of the space of the one before, for this multiple
/// of the origins.
const TIER_DIVISOR: f64 = 4.0;
const ALL_TIERS_FRACTION: f64 = MIN_SHARES_FRACTION * TIER_DIVISOR / (TIER_DIVISOR - 1.0);
/// Both limits for a batch that could expire in a backlog. Together they fill one block.
const NEAR_EXPIRY_BLOCKS: f64 = 1.0 / (1.0 + (1.0 + ALL_TIERS_FRACTION) * RESERVED_FRACTION);
/// The origin's clock may be behind. Each quorum has a clock at or after the median, and a proposer's
/// is at most `MAX_CLOCK_SKEW_MS` ahead of that. The batch may reach the proposer 200 ms later.
const EXPIRY_MARGIN_MS: u64 = MAX_CLOCK_SKEW_MS + 200;
/// The state limits' tolerance for grants and grant windows. It is below that for storing a batch,
/// so the nodes that deny an acknowledged batch still store it.
const GRANT_TOLERANCE: f64 = BATCH_TOLERANCE / 2.0;

/// What is known of other origins' use of their grant windows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contention {
    /// They may use all of them.
    Unknown,
    /// They have few waiting payments, but may create accounts.
    Accounts,
    /// They have few waiting payments, and create no account.
    Absent,
}

/// A stored batch that needs this node's grant.
pub(crate) struct GrantRequest {
    pub owner: Owner,
    pub min_expiry_slot: Slot,
    pub creates_accounts: bool,
}

/// What this node may still admit before its earlier batches are acknowledged.
#[derive(Clone, Copy)]
pub(crate) struct GrantWindow {
    payment_count: usize,
    id_count: usize,
    account_count: usize,
    /// Whether the last payment that this window refused creates an account.
    pub refused_creation: Option<bool>,
}

impl GrantWindow {
    pub fn without_limits() -> Self {
        let [payment_count, id_count, account_count] = [usize::MAX; 3];
        Self { payment_count, id_count, account_count, refused_creation: None }
    }

    pub fn has_capacity(&self, creates_account: bool) -> bool {
        self.payment_count.min(self.id_count) > 0 && (self.account_count > 0 || !creates_account)
    }

    /// Any capacity takes the whole `usage`. A refusal names no state limit, because grants refill
    /// the window until that is reached.
    pub fn charge_usage(&mut self, usage: Usage) -> Result<(), Overload> {
        if !self.has_capacity(usage.accounts > 0) {
            self.refused_creation = Some(usage.accounts > 0);
            return Err(Overload::Replication);
        }
        self.payment_count = self.payment_count.saturating_sub(usage.payments as usize);
        self.id_count = self.id_count.saturating_sub(usage.payments as usize);
        self.account_count = self.account_count.saturating_sub(usage.accounts as usize);
        Ok(())
    }
}

impl AdmissionControl {
    /// The number of payments in the grant window of a new request.
    pub fn get_max_ungranted_count(&self) -> usize {
        (self.get_max_block_size() / MAX_WINDOW_DIVISOR).max(1)
    }

    /// The largest number of payments in an honest origin's grant window.
    pub fn get_max_request_window(&self) -> usize {
        self.get_max_block_size().min(MAX_BATCH_PAYMENTS).max(self.get_max_ungranted_count())
    }

    /// Half of the state's free capacity is divided by stake. Origins near a quorum refill their
    /// windows before they see a distant one's batches, and use the other half.
    /// `payment_count` payments and `account_count` new accounts of this node lack a quorum's grants.
    pub fn compute_grant_window(
        &self,
        load: &PoolLoad,
        (payment_count, account_count): (usize, usize),
        contention: Contention,
    ) -> GrantWindow {
        let limits =
            StateLimits { parameters: &self.spec.set.parameters, tolerance: GRANT_TOLERANCE };
        let size = self.project_size(load, 0, 0);
        let share = match contention {
            Contention::Absent => 1.0,
            _ => Owner::Node(self.node).get_share(&self.spec.membership),
        };
        let max_payment_count = match contention {
            Contention::Unknown => self.get_max_ungranted_count(),
            _ => self.get_max_request_window(),
        };
        let compute_capacity = |max_count: f64, projected_count: u64, used_count: usize| {
            let free_count = max_count - projected_count as f64 + used_count as f64;
            ((share * RESERVED_FRACTION * free_count) as usize).max(1).saturating_sub(used_count)
        };
        GrantWindow {
            payment_count: max_payment_count.saturating_sub(payment_count),
            id_count: compute_capacity(limits.get_max_ids(0), size.id_count, payment_count),
            account_count: compute_capacity(
                limits.get_max_accounts(),
                size.count_charged_accounts(),
                account_count,
            ),
            refused_creation: None,
        }
    }

    /// Grants a batch of `store` if it fits `load`, which includes it.
    pub fn decide_grant(
        &self,
        load: &PoolLoad,
        store: &BatchStore,
        GrantRequest { owner, min_expiry_slot, creates_accounts }: GrantRequest,
    ) -> Option<BatchGrant> {
        let limits =
            StateLimits { parameters: &self.spec.set.parameters, tolerance: GRANT_TOLERANCE };
        if !limits.admits_growth(self.project_size(load, 0, 0), creates_accounts, 0) {
            return None;
        }
        // A node with a lower limit than the others' must not deny what their blocks carry.
        let max_block_size = self.get_max_block_size();
        let block_size = load.recent_block_size.clamp(load.block_size, max_block_size) as f64;
        let (block_count, share_block_count) = match is_near_expiry(load.slot, min_expiry_slot) {
            true => (NEAR_EXPIRY_BLOCKS, NEAR_EXPIRY_BLOCKS),
            false => (GRANTED_BLOCKS, GRANTED_SHARE_BLOCKS),
        };
        if min_expiry_slot
            <= self.spec.clock.get_slot(load.clock_ms + EXPIRY_MARGIN_MS)
                + self.get_handover_margin_slots()
        {
            return None;
        }
        let uses_share = load.count_backlog() > block_count * block_size;
        let reserved_count = share_block_count * RESERVED_FRACTION * block_size;
        (!uses_share || self.is_within_share(store, owner, reserved_count)).then_some(BatchGrant {
            max_block_size,
            block_size: block_size as usize,
            height: load.finalized_height,
            uses_share,
            is_pinned: false,
        })
    }

    /// Whether the waiting payments of `owner` fit its share of `reserved_count`. The number of
    /// observers has no bound, so the origins with a minimum share also have common limits, one for
    /// each tier. Only what a share has granted counts, and at most the tier's share, so busy origins
    /// that fill one tier leave the next to those with few payments.
    fn is_within_share(&self, store: &BatchStore, owner: Owner, reserved_count: f64) -> bool {
        let membership = &self.spec.membership;
        let waiting_count = store.get_waiting_count(owner) as f64;
        let share = owner.get_share(membership);
        let sum_usage = |max_count: f64| -> f64 {
            let usages = (store.iter_share_usages())
                .filter(|(other, _)| *other != owner)
                .filter(|(other, _)| other.get_stake_share(membership) < share)
                .map(|(_, count)| (count as f64).min(max_count));
            waiting_count + usages.sum::<f64>()
        };
        let first_tier = (share * reserved_count, MIN_SHARES_FRACTION * reserved_count);
        let tiers = std::iter::successors(Some(first_tier), |(max_count, common_count)| {
            Some((max_count / (TIER_DIVISOR * TIER_DIVISOR), common_count / TIER_DIVISOR))
        });
        waiting_count <= owner.get_stake_share(membership) * reserved_count
            || tiers
                .take_while(|(max_count, _)| waiting_count.max(1.0) <= *max_count)
                .any(|(max_count, common_count)| sum_usage(max_count) <= common_count)
    }
}
