//! Whether a client's payment or transaction enters a batch of this node.

use slotfin_types::{AccountKey, ChainParameters, Slot};

use super::fairness::{Access, MIN_LEVEL, Resource};
use super::limits::{BATCH_TOLERANCE, StateLimits};
use super::{AdmissionControl, BACKLOG_BLOCKS, PoolLoad, Usage, find_first, get_lifetime_slots};
use crate::memory::Owner;
use crate::task::Submission;
use crate::units::{Creation, StateItem};
use crate::validity::compute_min_expiry_slot;
use crate::{Overload, Refusal};

/// Unused block space is lost, so nobody is refused for its rank below a backlog of this many blocks.
const UNRANKED_BLOCKS: f64 = 15.0 / 16.0;
/// Below a backlog of this many blocks, a new payment is in the next block.
const SHORT_BACKLOG_BLOCKS: f64 = 0.5;
/// Behind a longer backlog, it may miss this many blocks.
const BACKLOG_MARGIN_SLOTS: u64 = 3;
/// The reserve for wallets that seldom pay has room for this fraction of a block.
const RESERVE_DIVISOR: usize = 8;

/// Whether a payment that arrives in `slot` could expire in a backlog.
pub(crate) fn is_near_expiry(slot: Slot, expiry_slot: Slot) -> bool {
    expiry_slot <= slot + BACKLOG_MARGIN_SLOTS
}

/// The result of [`AdmissionControl::check_submission`], and the only way to charge a submission.
pub(crate) struct Permit {
    /// What the submission would add.
    pub usage: Usage,
    access: Access,
}

impl AdmissionControl {
    /// The number of accounts that `submission` would reserve.
    pub fn count_new_accounts(&self, submission: &Submission) -> u32 {
        let items = submission.new_items.iter().filter(|item| !self.has_reservation(item));
        items.map(StateItem::count_accounts).sum()
    }

    /// Refuses a transaction that no block could hold, or that peers would not store.
    pub fn check_size(&self, submission: &Submission) -> Result<(), Refusal> {
        let check_count = |name, count: usize, limit, limit_value: usize| match count <= limit_value
        {
            true => Ok(()),
            false => Err(Refusal::TooLarge {
                name,
                count: count as u8,
                limit,
                limit_value: limit_value as u8,
            }),
        };
        let rate = self.spec.set.parameters.max_new_accounts_per_slot as usize;
        let account_count = self.count_new_accounts(submission) as usize;
        check_count(
            "entries",
            submission.get_entries().len(),
            "max_block_payments",
            self.get_max_block_size(),
        )?;
        check_count("new accounts", account_count, "max_new_accounts_per_slot", rate)
    }

    /// Loads what the checks of `submissions` read of their senders.
    pub fn prefetch_usage(&self, submissions: &[Submission]) {
        self.usage.prefetch_senders(submissions.iter().map(|submission| submission.sender));
    }

    /// Checks a valid unit against `load`. With `is_copy`, a peer's batch holds it already: it
    /// then adds no id to the state, and has the tolerance of a batch.
    pub fn check_submission(
        &self,
        load: &PoolLoad,
        submission: &Submission,
        is_copy: bool,
    ) -> Result<Permit, Overload> {
        let (owner, sender, id) =
            (Owner::Node(self.node), submission.sender, submission.prepared.id);
        let origin_share = owner.get_share(&self.spec.membership);
        let money_share =
            self.get_rank_share(&submission.prepared.payment.sender, submission.balance);
        let lifetime_slots = get_lifetime_slots(load.slot, &id);
        let entry_count = submission.get_entries().len() as u32;
        let id_slots = entry_count * lifetime_slots;
        let usage = Usage {
            payments: entry_count,
            id_slots: if is_copy { 0 } else { id_slots },
            // A copy that is stored only for a proposal has reserved no account.
            accounts: self.count_new_accounts(submission),
        };
        let creates_account = usage.accounts > 0;
        let (earlier_usage, mut access) = (self.usage.get_sender_usage(sender), Access::ByBalance);
        let mut check_share = |resource: Resource, sender_usage, outranked, full| match resource
            .grant_access(sender_usage, money_share)
        {
            Access::ByBalance => Ok(()),
            Access::ByReserve
                if self.usage.has_reserve_for(sender, load.block_size / RESERVE_DIVISOR) =>
            {
                access = Access::ByReserve;
                Ok(())
            }
            Access::ByReserve | Access::Outranked => Err(outranked),
            Access::Full => Err(full),
        };

        let capacity = BACKLOG_BLOCKS * load.block_size as f64;
        let backlog = Resource {
            capacity: capacity * if is_copy { 1.0 + BATCH_TOLERANCE } else { 1.0 },
            min_level: UNRANKED_BLOCKS / BACKLOG_BLOCKS,
            total_usage: load.count_backlog(),
            origin_usage: (load.own_waiting_count + load.open_count) as f64,
            origin_share,
        };
        let block_count = backlog.get_effective_usage() / load.block_size as f64;
        check_share(
            backlog,
            (earlier_usage.payments, usage.payments),
            Overload::SenderShare,
            Overload::Backlog,
        )?;
        self.check_expiry_margin(load, block_count, id.get_expiry_slot())?;
        // It fills before the backlog on a small machine, or where clients send copies to many nodes.
        let memory_usage = load.memory_fill * load.memory_capacity as f64;
        let memory = Resource {
            capacity: load.memory_capacity as f64,
            min_level: UNRANKED_BLOCKS / BACKLOG_BLOCKS,
            total_usage: memory_usage,
            origin_usage: memory_usage,
            origin_share: 1.0,
        };
        check_share(
            memory,
            (earlier_usage.payments, usage.payments),
            Overload::SenderMemory,
            Overload::Memory,
        )?;
        if is_copy && !creates_account {
            return Ok(Permit { usage, access });
        }

        let parameters = &self.spec.set.parameters;
        let limits = StateLimits { parameters, tolerance: 0.0 };
        let size = self.project_size(load, usage.accounts as usize, usage.payments as usize);
        let own_usage = self.usage.get_origin_usage(owner);
        let ChainParameters {
            max_accounts,
            max_new_accounts_per_slot: rate,
            max_unexpired_ids,
            ..
        } = *parameters;
        if creates_account && size.count_charged_accounts() > max_accounts {
            let min_count = self.state_size.count_charged_accounts() + u64::from(usage.accounts);
            return Err(match min_count > max_accounts {
                true => Overload::ExhaustedAccounts(max_accounts),
                false => Overload::Accounts(max_accounts),
            });
        }
        if !limits.admits_ids(size.id_count, lifetime_slots) {
            // The ids expire, and the payment's own lifetime falls.
            let slot_count = find_first(lifetime_slots.into(), |slot_count| {
                let id_count = size.id_count - self.count_expired_ids(load.slot + slot_count);
                limits.admits_ids(id_count, lifetime_slots - slot_count as u32)
            });
            let retry_after_s = self.compute_retry_after_s(load, load.slot + slot_count);
            return Err(Overload::Ids { max_count: max_unexpired_ids, retry_after_s });
        }
        let ids = Resource {
            capacity: limits.get_shared_ids(),
            min_level: MIN_LEVEL,
            total_usage: (size.id_count - u64::from(usage.payments)) as f64,
            origin_usage: own_usage.id_slots.into(),
            origin_share,
        };
        check_share(
            ids,
            (earlier_usage.id_slots, id_slots),
            Overload::SenderIds(max_unexpired_ids),
            Overload::Ids { max_count: max_unexpired_ids, retry_after_s: None },
        )?;
        if creates_account {
            let creations = Resource {
                capacity: rate as f64,
                min_level: MIN_LEVEL,
                total_usage: self.usage.total().accounts.into(),
                origin_usage: own_usage.accounts.into(),
                origin_share,
            };
            check_share(
                creations,
                (earlier_usage.accounts, usage.accounts),
                Overload::AccountRate(rate),
                Overload::AccountRate(rate),
            )?;
            self.check_allowance(load, submission, usage.accounts)?;
        }
        Ok(Permit { usage, access })
    }

    fn check_allowance(
        &self,
        load: &PoolLoad,
        submission: &Submission,
        count: u32,
    ) -> Result<(), Overload> {
        let (allowances, sender) = (self.get_allowances(), submission.prepared.payment.sender);
        let Some(usage) = self.allowance_usage.as_ref().filter(|_| !self.is_issuer(&sender)) else {
            return Ok(());
        };
        if usage.admits_creation(
            allowances,
            sender,
            self.get_money_share(submission.balance),
            count,
        ) {
            return Ok(());
        }
        let retry_after_s = usage
            .find_next_creation(
                allowances,
                sender,
                self.get_money_share(submission.max_balance),
                count,
            )
            .and_then(|slot| self.compute_retry_after_s(load, slot));
        let (limit, limit_value) = allowances.limit();
        Err(Overload::SenderAccounts { limit, limit_value, retry_after_s })
    }

    /// The seconds until the end of `slot`, whose block is finalized by then. `None` if that may be
    /// the next block.
    fn compute_retry_after_s(&self, load: &PoolLoad, slot: Slot) -> Option<u32> {
        let delay_ms = self.spec.clock.get_slot_start(slot + 1).saturating_sub(load.clock_ms);
        (slot > load.slot + 1).then(|| delay_ms.div_ceil(1_000).try_into().unwrap_or(u32::MAX))
    }

    /// The ids of the finalized state that the block of `slot` removes.
    fn count_expired_ids(&self, slot: Slot) -> u64 {
        let end_index = self.expired_counts.partition_point(|(other, _)| *other <= slot);
        self.expired_counts[..end_index].last().map_or(0, |(_, count)| *count)
    }

    /// How many more accounts `sender` may create with `balance`. `None` while a scan runs.
    pub fn count_available_accounts(&self, sender: AccountKey, balance: u64) -> Option<u64> {
        let used_count = self.state_size.count_charged_accounts() + self.reserved_count;
        let count = (self.allowance_usage.as_ref()?).count_creations(
            self.get_allowances(),
            sender,
            self.get_money_share(balance),
        );
        let count = if self.is_issuer(&sender) { u64::MAX } else { count };
        Some(count.min(self.spec.set.parameters.max_accounts.saturating_sub(used_count)))
    }

    /// The chain parameter that determines the allowances, and its value.
    pub fn get_account_limit(&self) -> (&'static str, u64) {
        self.get_allowances().limit()
    }

    /// Charges the `submission` of `permit` to its sender and to this node.
    pub fn charge_submission(&mut self, load: &PoolLoad, submission: &Submission, permit: Permit) {
        let (&Submission { sender, balance, .. }, owner) = (submission, Owner::Node(self.node));
        if permit.access == Access::ByReserve {
            self.usage.use_reserve(sender, permit.usage.payments as usize);
        }
        self.usage.add_usage(owner, [(sender, Usage { accounts: 0, ..permit.usage })]);
        for &item in &submission.new_items {
            let creation =
                Creation { item, payer: Some((submission.prepared.payment.sender, balance)) };
            self.reserve_item(load.finalized_height, owner, creation);
        }
    }

    /// Refuses a payment that may expire behind `block_count` blocks of others, or on a congested
    /// uplink. An observer does not see the backlog, and judges by the size of recent blocks.
    /// [`crate::validity::check_payment`] has the margin that applies otherwise.
    fn check_expiry_margin(
        &self,
        load: &PoolLoad,
        block_count: f64,
        expiry_slot: Slot,
    ) -> Result<(), Overload> {
        let recent_block_count = load.recent_block_size as f64 / load.block_size as f64;
        let is_observer = self.spec.set.get_member(self.node).is_none();
        let may_wait = block_count >= SHORT_BACKLOG_BLOCKS
            || (is_observer && recent_block_count >= SHORT_BACKLOG_BLOCKS);
        let margin_slots = if may_wait { BACKLOG_MARGIN_SLOTS } else { load.is_congested.into() };
        let min_expiry_slot = compute_min_expiry_slot(self.spec.clock, load.clock_ms)
            + margin_slots
            + self.get_handover_margin_slots();
        match expiry_slot < min_expiry_slot {
            true => Err(Overload::Expiry { expiry_slot, min_expiry_slot }),
            false => Ok(()),
        }
    }
}
