//! Admission control (R15): which submissions enter a batch, and which of peers' batches are
//! confirmed. Load is shed only here, before anything is acknowledged.

use std::collections::BTreeSet;

use slotfin_ledger::{KeyedHasher, KeyedMap, StateSize};
use slotfin_types::{AccountKey, ChainParameters, Height, PaymentId, Slot};

use super::Pool;
use crate::fairness::allowance::{Allowances, Debts};
use crate::fairness::{
    Access, BATCH_TOLERANCE, RESERVED_FRACTION, Resource, StateLimits, Usage, UsageTable,
    get_lifetime_slots,
};
use crate::memory::Owner;
use crate::peers::Penalty;
use crate::task::{CheckedBatch, Creation, Request, Submission, Sweep};
use crate::validity::{MAX_LAG_SLOTS, check_submission};
use crate::view::Eligibility;
use crate::wire::Position;
use crate::{Admission, FinalityLoss, Overload, Refusal};

/// A shorter loss of the quorum is assumed to be a false suspicion.
const QUORUM_LOSS_TIMEOUT_MS: u64 = 250;
/// The capacity of the backlog. Payments in unfinalized blocks count toward it above as many blocks.
const BACKLOG_BLOCKS: f64 = 1.5;
/// The reserve for wallets that seldom pay has room for this fraction of a block.
const RESERVE_DIVISOR: usize = 8;
/// A reservation whose payment was declined or lost ends after this many finalized blocks.
const RESERVATION_BLOCKS: u64 = 8;
/// A peer counts a batch later than its origin does, so it confirms this multiple of a share.
const BATCH_SHARE_FACTOR: f64 = 2.0;

pub(super) struct AdmissionState {
    pub checkpoint_slot: Slot,
    quorum_loss_ms: Option<u64>,
    /// The parameters of an accepted change.
    pub next_parameters: Option<ChainParameters>,
    pub state_size: StateSize,
    pub total_balance: u64,
    usage: UsageTable,
    /// The recipients of pending payments that have no account, with the height of the reservation.
    pub reservations: KeyedMap<AccountKey, Height>,
    /// `None` while a sweep has them. Peers' creations then wait in `uncharged_creations`.
    pub debts: Option<Debts>,
    uncharged_creations: Vec<Creation>,
}

impl AdmissionState {
    pub fn new(hasher: &KeyedHasher, finalized_slot: Slot) -> Self {
        Self {
            checkpoint_slot: finalized_slot,
            quorum_loss_ms: None,
            next_parameters: None,
            state_size: StateSize::default(),
            total_balance: 0,
            usage: UsageTable::new(hasher),
            reservations: KeyedMap::with_hasher(hasher.clone()),
            debts: Some(Debts::new(hasher.clone(), finalized_slot)),
            uncharged_creations: Vec::new(),
        }
    }

    fn get_money_share(&self, balance: u64) -> f64 {
        balance as f64 / self.total_balance.max(balance).max(1) as f64
    }

    fn creates_account(&self, submission: &Submission) -> bool {
        !submission.has_recipient
            && !self.reservations.contains_key(&submission.prepared.payment.recipient)
    }
}

/// The results of a request, which become its answer once they are true.
pub(super) struct Decision {
    pub results: Vec<Result<Admission, Refusal>>,
    /// This node's batches that hold the admitted payments.
    pub positions: Vec<Position>,
    /// Whether a payment is pending only in a peer's batch. It cannot be refused. Nor can it be
    /// acknowledged, because that peer may fill its own queue at any time.
    pub is_undecided: bool,
}

/// Where the pool holds a payment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Location {
    Nowhere,
    PeerBatch,
    OwnBatch(Position),
}

impl Pool {
    pub(super) fn update_quorum(&mut self) {
        let membership = &self.spec.membership;
        let stake =
            membership.sum_node_stake(self.routes.peers()) + membership.get_node_stake(self.node).0;
        let loss_ms = self.admission.quorum_loss_ms.unwrap_or(self.time.uptime_ms);
        self.admission.quorum_loss_ms = (!membership.is_quorum(stake)).then_some(loss_ms);
    }

    pub(super) fn check_finality(&self) -> Result<(), FinalityLoss> {
        let (checkpoint_slot, current_slot) = (self.admission.checkpoint_slot, self.slot);
        // A checkpoint far ahead means that the clock is wrong, and with it the expiry checks.
        if checkpoint_slot.0.abs_diff(current_slot.0) > MAX_LAG_SLOTS {
            return Err(FinalityLoss::Lag { checkpoint_slot, current_slot });
        }
        match self.admission.quorum_loss_ms {
            Some(loss_ms) if self.time.uptime_ms >= loss_ms + QUORUM_LOSS_TIMEOUT_MS => {
                Err(FinalityLoss::NoQuorum)
            }
            _ => Ok(()),
        }
    }

    /// Marks the payments that would be refused for load or finality even with a valid signature.
    pub(super) fn precheck_request(&self, request: &mut Request) {
        let (finality, tip_slot) = (self.check_finality(), request.tip_slot);
        for submission in request.iter_undecided() {
            let is_valid = check_submission(self.slot, tip_slot, submission).is_ok();
            let overload = is_valid.then(|| self.check_load(submission, false).err()).flatten();
            let overload = overload.filter(|_| {
                self.locate_payment(submission.prepared.id) != Location::PeerBatch
                    || self.check_load(submission, true).is_err()
            });
            submission.refusal = finality.err().map(Refusal::from).or(overload.map(Refusal::from));
        }
    }

    /// Whether `request` creates an account with a balance of another height than the debts have.
    /// Money that has just moved would otherwise have an allowance in two accounts.
    pub(super) fn needs_current_balances(&self, request: &mut Request) -> bool {
        self.finality.get_swept_height() != Some(request.tip_height)
            && request.iter_undecided().any(|submission| self.admission.creates_account(submission))
    }

    /// Admits or refuses each payment. Those without a refusal must have valid signatures.
    pub(super) fn decide_request(&mut self, request: Request) -> Decision {
        let results = Vec::with_capacity(request.submissions.len());
        let mut decision = Decision { results, positions: Vec::new(), is_undecided: false };
        for submission in &request.submissions {
            let (id, is_included) = (submission.prepared.id, submission.is_included);
            let location = match submission.refusal {
                Some(Refusal::BadSignature) => Err(Refusal::BadSignature),
                _ if is_included => Ok(Location::Nowhere),
                _ => self.place_payment(submission, request.tip_slot),
            };
            match location {
                Ok(Location::OwnBatch(position))
                    if decision.positions.last() != Some(&position) =>
                {
                    decision.positions.push(position);
                }
                Ok(location) => decision.is_undecided |= location == Location::PeerBatch,
                Err(refusal) => {
                    self.counters.refused_payments += 1;
                    self.counters.limited_payments += u64::from(refusal.is_for_state_limit());
                }
            }
            decision.results.push(location.map(|_| Admission { id, is_included }));
        }
        decision
    }

    fn locate_payment(&self, id: PaymentId) -> Location {
        if self.sealer.contains(&id) {
            return Location::OwnBatch(self.sealer.get_open_position());
        }
        let index = self.shared.index.read();
        let batches = index
            .iter_copies(id)
            .filter_map(|(batch, _)| self.store.get_batch(batch.seal.get_name()));
        let locations = batches.map(|batch| match self.is_own(batch) {
            true => Location::OwnBatch(batch.get_name().position),
            false => Location::PeerBatch,
        });
        locations.max().unwrap_or(Location::Nowhere)
    }

    pub(super) fn is_congested(&self) -> bool {
        self.window.was_congested(self.time.uptime_ms, 2 * self.spec.clock.timing.slot_ms())
    }

    /// Whether a peer within its share has sent `id`. Congestion causes timeouts, after which clients
    /// send their payments again. Copying those would multiply the traffic.
    fn is_due_in_next_block(&self, id: PaymentId) -> bool {
        let index = self.shared.index.read();
        let mut batches = index
            .iter_copies(id)
            .filter_map(|(batch, _)| self.store.get_batch(batch.seal.get_name()));
        batches.any(|batch| {
            batch.eligibility != Eligibility::Excluded && !self.exceeds_admitted_share(batch.owner)
        })
    }

    /// Adds a payment that no finalized block holds to the open batch, unless this node has sent it.
    fn place_payment(
        &mut self,
        submission: &Submission,
        tip_slot: Slot,
    ) -> Result<Location, Refusal> {
        let id = submission.prepared.id;
        // An expired payment stays in its batch, but is no longer pending.
        let location = if id.get_expiry_slot() > tip_slot {
            self.locate_payment(id)
        } else {
            Location::Nowhere
        };
        if let Location::OwnBatch(position) = location {
            self.repeat_query(position);
            return Ok(location);
        }
        let is_copy = location == Location::PeerBatch;
        let check_payment = || {
            submission.refusal.map_or(Ok(()), Err)?;
            if is_copy && self.is_congested() && self.is_due_in_next_block(id) {
                return Err(Overload::Replication.into());
            }
            self.check_finality()?;
            check_submission(self.slot, tip_slot, submission)?;
            Ok(self.check_load(submission, is_copy)?)
        };
        let access = match check_payment() {
            Ok(access) => access,
            Err(_) if is_copy => return Ok(location),
            Err(refusal) => return Err(refusal),
        };
        let (&Submission { sender, balance, .. }, owner) = (submission, Owner::Node(self.node));
        if access == Access::ByReserve {
            self.admission.usage.use_reserve(sender);
        }
        let id_slots = if is_copy { 0 } else { get_lifetime_slots(self.slot, &id) };
        self.admission
            .usage
            .add_usage(owner, [(sender, Usage { payments: 1, id_slots, accounts: 0 })]);
        if !submission.has_recipient {
            let recipient = submission.prepared.payment.recipient;
            self.reserve_account(owner, Creation { recipient, sender, balance });
        }
        self.counters.admitted_payments += u64::from(!is_copy);
        Ok(Location::OwnBatch(self.append_payment(submission.prepared)))
    }

    /// Checks a valid payment against this node's load. A copy of a pending one adds nothing to the
    /// state, and has the tolerance of a batch. Returns whether it needs the reserve.
    fn check_load(&self, submission: &Submission, is_copy: bool) -> Result<Access, Overload> {
        let (admission, parameters) = (&self.admission, &self.spec.set.parameters);
        let (owner, sender) = (Owner::Node(self.node), submission.sender);
        let origin_share = owner.get_share(&self.spec.membership);
        let money_share = admission.get_money_share(submission.balance);
        let lifetime_slots = get_lifetime_slots(self.slot, &submission.prepared.id);
        let usage = admission.usage.get_sender_usage(sender)
            + Usage { payments: 1, id_slots: lifetime_slots, accounts: 1 };
        let (block_limit, mut granted) = (self.get_admission_block_size(), Access::ByBalance);
        let mut check_share = |resource: Resource, sender_usage, outranked, full| match resource
            .grant_access(sender_usage, money_share)
        {
            Access::ByBalance => Ok(()),
            Access::ByReserve
                if admission.usage.has_reserve_for(sender, block_limit / RESERVE_DIVISOR) =>
            {
                granted = Access::ByReserve;
                Ok(())
            }
            Access::ByReserve | Access::Outranked => Err(outranked),
            Access::Full => Err(full),
        };

        let (open_count, capacity) =
            (self.sealer.open_payment_count(), BACKLOG_BLOCKS * block_limit as f64);
        let backlog = Resource {
            capacity: capacity * if is_copy { 1.0 + BATCH_TOLERANCE } else { 1.0 },
            total_usage: (self.count_proposable(self.store.waiting_count()) as f64)
                .max(self.count_proposable(self.store.pending_count()) as f64 - capacity),
            origin_usage: (self.store.get_waiting_count(owner) + open_count) as f64,
            origin_share,
        };
        let block_count = backlog.get_effective_usage() / block_limit as f64;
        check_share(backlog, usage.payments, Overload::SenderShare, Overload::Backlog)?;
        self.check_expiry_margin(block_count, submission.prepared.id.get_expiry_slot())?;
        if !self.has_memory_for(owner) {
            return Err(Overload::Memory);
        }
        if is_copy {
            return Ok(granted);
        }

        let creates_account = admission.creates_account(submission);
        let (limits, size) = (
            StateLimits { parameters, tolerance: 0.0 },
            self.project_size(creates_account.into(), 1),
        );
        let own_usage = admission.usage.get_origin_usage(owner);
        let ChainParameters {
            max_accounts,
            max_new_accounts_per_slot: rate,
            max_unexpired_ids,
            ..
        } = *parameters;
        limits.check_growth(size, creates_account, lifetime_slots)?;
        let ids = Resource {
            capacity: limits.get_shared_ids(),
            total_usage: (size.id_count - 1) as f64,
            origin_usage: own_usage.id_slots.into(),
            origin_share,
        };
        check_share(
            ids,
            usage.id_slots,
            Overload::SenderIds(max_unexpired_ids),
            Overload::Ids(max_unexpired_ids),
        )?;
        if creates_account {
            let creations = Resource {
                capacity: rate as f64,
                total_usage: admission.usage.total().accounts.into(),
                origin_usage: own_usage.accounts.into(),
                origin_share,
            };
            check_share(
                creations,
                usage.accounts,
                Overload::AccountRate(rate),
                Overload::AccountRate(rate),
            )?;
            let allowances = self.get_allowances();
            if admission
                .debts
                .as_ref()
                .is_some_and(|debts| !debts.admits_creation(allowances, sender, money_share))
            {
                return Err(Overload::SenderAccounts(max_accounts));
            }
        }
        Ok(granted)
    }

    /// The backlog must also fit the blocks after an accepted change.
    fn get_admission_block_size(&self) -> usize {
        let next_size = self.admission.next_parameters.map(|next| next.max_block_payments as usize);
        self.block_limit.get_drained_count().min(next_size.unwrap_or(usize::MAX))
    }

    /// Adds the open batch to `stored_count`, and subtracts what no honest proposer would take.
    pub(super) fn count_proposable(&self, stored_count: usize) -> usize {
        stored_count.saturating_sub(self.assessment.unproposable_count)
            + self.sealer.open_payment_count()
    }

    /// The size of the state once all pending payments, and the given additions, are finalized.
    fn project_size(&self, account_count: usize, id_count: usize) -> StateSize {
        let (size, pending_count) =
            (self.admission.state_size, self.count_proposable(self.store.pending_count()));
        StateSize {
            account_count: size.account_count
                + (self.admission.reservations.len() + account_count) as u64,
            id_count: size.id_count + (pending_count + id_count) as u64,
        }
    }

    /// Refuses a payment that may expire behind `block_count` blocks of others, or on a congested
    /// uplink. Without either, a payment is admitted up to its expiry slot.
    fn check_expiry_margin(&self, block_count: f64, expiry_slot: Slot) -> Result<(), Overload> {
        let (clock, timing) = (self.spec.clock, self.spec.clock.timing);
        let delay_ms = (block_count * timing.slot_ms() as f64) as u64
            + u64::from(self.is_congested()) * timing.batch_broadcast_timeout_ms();
        match delay_ms >= timing.batch_broadcast_timeout_ms()
            && clock.get_slot_start(expiry_slot) < self.time.clock_ms + delay_ms
        {
            true => Err(Overload::Expiry),
            false => Ok(()),
        }
    }

    pub(super) fn get_allowances(&self) -> Allowances {
        Allowances::new(&self.spec.set.parameters, self.admission.state_size.account_count)
    }

    pub(super) fn is_restricted(&self, owner: Owner) -> bool {
        let Owner::Node(origin) = owner else { return false };
        let has_penalty = |penalty| self.peers.has_penalty(self.time.uptime_ms, origin, penalty);
        origin != self.node && (has_penalty(Penalty::Restricted) || has_penalty(Penalty::Suspected))
    }

    pub(super) fn has_memory_for(&self, owner: Owner) -> bool {
        self.store.memory().has_capacity(&self.spec.membership, owner)
            && !(self.is_restricted(owner) && self.count_reserved_blocks(owner) >= 1.0)
    }

    /// The number of blocks whose reserved shares the waiting payments of `owner` would fill.
    fn count_reserved_blocks(&self, owner: Owner) -> f64 {
        let reserved_count = RESERVED_FRACTION * self.block_limit.get_payment_count() as f64;
        self.store.get_waiting_count(owner) as f64
            / (owner.get_share(&self.spec.membership) * reserved_count)
    }

    /// Whether an honest `owner` would refuse every payment under a full backlog.
    pub(super) fn exceeds_admitted_share(&self, owner: Owner) -> bool {
        self.count_reserved_blocks(owner) >= BACKLOG_BLOCKS
    }

    /// Whether a batch of `owner` is within the state limits. If so, it is charged.
    pub(super) fn charge_batch(&mut self, owner: Owner, batch: &mut CheckedBatch) -> bool {
        let parameters = &self.spec.set.parameters;
        let limits = StateLimits { parameters, tolerance: BATCH_TOLERANCE };
        let recipients = batch.creations.iter().map(|creation| &creation.recipient);
        let new_count = BTreeSet::from_iter(
            recipients.filter(|key| !self.admission.reservations.contains_key(key)),
        )
        .len();
        let size = self.project_size(new_count, batch.charges.len());
        let usage = self.admission.usage.get_origin_usage(owner);
        let id_share =
            BATCH_SHARE_FACTOR * RESERVED_FRACTION * owner.get_share(&self.spec.membership);
        let max_new_count = BATCH_SHARE_FACTOR * parameters.max_new_accounts_per_slot as f64;
        let lifetime_slots = batch.charges.iter().map(|(_, charge)| charge.id_slots).max();
        if lifetime_slots.is_some_and(|slots| {
            limits.check_growth(size, new_count > 0, slots).is_err()
                || (size.id_count as f64).min(f64::from(usage.id_slots) / id_share)
                    > limits.get_shared_ids()
                || (new_count > 0 && (usage.accounts as usize + new_count) as f64 > max_new_count)
        }) {
            self.counters.limited_batches += 1;
            return false;
        }
        self.admission.usage.add_usage(owner, batch.charges.drain(..));
        batch.creations.drain(..).for_each(|creation| self.reserve_account(owner, creation));
        true
    }

    fn reserve_account(&mut self, owner: Owner, creation: Creation) {
        let height = self.finality.header().height;
        if self.admission.reservations.insert(creation.recipient, height).is_none() {
            let charge = Usage { accounts: 1, ..Usage::default() };
            self.admission.usage.add_usage(owner, [(creation.sender, charge)]);
            self.charge_creation(creation);
        }
    }

    fn charge_creation(&mut self, creation: Creation) {
        let (allowances, money_share) =
            (self.get_allowances(), self.admission.get_money_share(creation.balance));
        match &mut self.admission.debts {
            Some(debts) => debts.record_creation(allowances, creation.sender, money_share),
            None => self.admission.uncharged_creations.push(creation),
        }
    }

    /// Takes over what `sweep` found about the finalized state.
    pub(super) fn update_admission(&mut self, sweep: Sweep) {
        let admission = &mut self.admission;
        (admission.state_size, admission.total_balance) = (sweep.size, sweep.total_balance);
        admission.debts = Some(sweep.debts);
        admission.usage.start_period();
        sweep.recipients.iter().for_each(|key| _ = admission.reservations.remove(key));
        admission
            .reservations
            .retain(|_, height| sweep.header.height < *height + RESERVATION_BLOCKS);
        admission.reservations.shrink_to(4 * admission.reservations.len());
        for creation in std::mem::take(&mut admission.uncharged_creations) {
            self.charge_creation(creation);
        }
    }
}
