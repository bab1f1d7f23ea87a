//! A chain of one sender, and the routes of its nodes, in virtual time and with seeded faults.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng as _, rngs::StdRng, seq::SliceRandom as _};
use slotfin_types::{
    AccountKey, Hash, Height, LaneId, LaneRecord, MAX_EXPIRY_SLOTS, MAX_TRANSACTION_ENTRIES,
    Operation, Outcome, PaymentId, Slot, Transaction,
    api::{ErrorCode, ErrorDetail, LaneResponse, PaymentResponse, PaymentStatus},
};
use tokio::time::{Instant, sleep};

use super::network::LaneNetwork;
use crate::{ClientError, SubmitError, TransactionWithId};

pub const CHAIN_ID: Hash = Hash([0x11; 32]);
pub const SLOT_DURATION: Duration = Duration::from_secs(4);

/// Each slot has a block, so a height is also a slot.
pub struct Chain {
    pub generator: StdRng,
    /// The probability of each fault at each request and block.
    pub fault_probability: f64,
    pub balance: u64,
    pub frozen_accounts: HashSet<AccountKey>,
    pub max_entry_count: usize,
    /// The applied operations of each lane.
    pub applied: HashMap<LaneId, Vec<Operation>>,
    /// Each admitted transaction, with the index of the command that sent it.
    pub pool: Vec<(usize, TransactionWithId)>,
    pub statuses: HashMap<PaymentId, PaymentResponse>,
    /// While set, lanes are read from a node whose data was rolled back to this height.
    pub rollback_height: Option<u64>,
    /// While set, lanes are read from a follower that stays at this height unless `min_height` is higher.
    pub follower_height: Option<u64>,
    /// The time in which the client's uplink carries one entry.
    pub entry_upload_time: Duration,
    /// The longest time from a submission to the end of its upload.
    pub max_upload_delay: Duration,
    uplink_idle_time: Instant,
    lanes_by_height: Vec<HashMap<LaneId, LaneRecord>>,
}

impl Chain {
    pub fn get_height(&self) -> u64 {
        self.lanes_by_height.len() as u64 - 1
    }

    fn draw_fault(&mut self) -> bool {
        self.generator.random_bool(self.fault_probability)
    }

    fn get_lane(&self, height: u64, lane: LaneId) -> LaneRecord {
        self.lanes_by_height[height as usize].get(&lane).copied().unwrap_or_default()
    }

    /// The balance after the operations, whatever their lane position.
    fn execute_operations(&self, transaction: &Transaction) -> Result<u64, Outcome> {
        let mut applied = self.applied.values().flatten();
        if applied.any(|operation| matches!(operation, Operation::SetSigners(_))) {
            return Err(Outcome::Unauthorized);
        }
        (0..).zip(&transaction.operations).try_fold(self.balance, |balance, (index, operation)| {
            match operation {
                Operation::Transfer { recipient, .. }
                    if self.frozen_accounts.contains(recipient) =>
                {
                    Err(Outcome::OperationFrozen(index))
                }
                Operation::Mint { amount, .. } => Ok(balance + amount),
                _ => (balance.checked_sub(operation.get_amount().unwrap_or(0)))
                    .ok_or(Outcome::OperationUnderfunded(index)),
            }
        })
    }

    fn apply_transaction(
        &mut self,
        id: PaymentId,
        transaction: &Transaction,
    ) -> Result<(), Outcome> {
        let (height, lane) = (self.get_height(), transaction.lane);
        let record = self.get_lane(height, lane);
        if (record.count, record.digest) != (transaction.lane_count, transaction.lane_digest) {
            return Err(Outcome::LaneConflict);
        }
        self.balance = self.execute_operations(transaction)?;
        self.lanes_by_height[height as usize].insert(lane, transaction.compute_next_lane(id));
        self.applied.entry(lane).or_default().extend_from_slice(&transaction.operations);
        Ok(())
    }

    /// A fault delays a transaction to a later block, or loses it.
    fn finalize_block(&mut self) {
        self.lanes_by_height.extend_from_within(self.lanes_by_height.len() - 1..);
        let (height, mut pool) = (self.get_height(), std::mem::take(&mut self.pool));
        pool.shuffle(&mut self.generator);
        pool.sort_by_key(|(_, pending)| pending.signed.transaction.lane_count);
        for (command_index, pending) in pool {
            let id = pending.id;
            if self.statuses.contains_key(&id) || (self.draw_fault() && self.draw_fault()) {
                continue;
            } else if self.draw_fault() {
                self.pool.push((command_index, pending));
                continue;
            }
            let result = self.apply_transaction(id, &pending.signed.transaction);
            let outcome = result.err().unwrap_or(Outcome::Paid);
            let status =
                PaymentResponse::with_block(id, outcome, Slot(height), Height(height), CHAIN_ID);
            self.statuses.insert(id, status);
        }
        self.pool.retain(|(_, pending)| {
            pending.id.get_expiry_slot().0 > height && !self.statuses.contains_key(&pending.id)
        });
    }

    fn find_terminal_status(&self, id: PaymentId) -> Option<PaymentResponse> {
        let is_expired = id.get_expiry_slot().0 <= self.get_height();
        let expired =
            is_expired.then(|| PaymentResponse::without_block(id, PaymentStatus::Expired));
        self.statuses.get(&id).copied().or(expired)
    }

    fn check_admission(&mut self, transaction: &Transaction) -> Result<(), ClientError> {
        let record = self.get_lane(self.get_height(), transaction.lane);
        let outcome = if self.draw_fault() {
            return Err(create_refusal(ErrorCode::Overloaded, Outcome::Paid));
        } else if transaction.count_entries() > self.max_entry_count {
            return Err(create_refusal(ErrorCode::TooLarge, Outcome::Paid));
        } else if u64::from(transaction.expiry_slot) > self.get_height() + MAX_EXPIRY_SLOTS {
            return Err(create_refusal(ErrorCode::ExpiryTooFar, Outcome::Paid));
        } else if let Err(outcome) = self.execute_operations(transaction) {
            outcome
        } else if transaction.lane_count < record.count {
            Outcome::LaneConflict
        } else {
            return Ok(());
        };
        Err(create_refusal(ErrorCode::WouldDecline, outcome))
    }
}

fn create_refusal(code: ErrorCode, outcome: Outcome) -> ClientError {
    let detail = ErrorDetail {
        decline_code: outcome.get_decline_code(),
        operation_index: outcome.get_operation_index(),
        ..ErrorDetail::new(code, String::new())
    };
    ClientError::Refused { node: "model".into(), detail }
}

/// The nodes, as one command sees them.
#[derive(Clone)]
pub struct ModelNetwork {
    pub chain: Arc<Mutex<Chain>>,
    pub command_index: usize,
}

impl ModelNetwork {
    /// Finalizes blocks until the last clone is dropped.
    pub fn start(seed: u64) -> Self {
        let chain = Arc::new(Mutex::new(Chain {
            generator: StdRng::seed_from_u64(seed),
            fault_probability: 0.0,
            balance: u64::MAX,
            frozen_accounts: HashSet::new(),
            max_entry_count: MAX_TRANSACTION_ENTRIES,
            applied: HashMap::new(),
            pool: Vec::new(),
            statuses: HashMap::new(),
            rollback_height: None,
            follower_height: None,
            entry_upload_time: Duration::ZERO,
            max_upload_delay: Duration::ZERO,
            uplink_idle_time: Instant::now(),
            lanes_by_height: vec![HashMap::new()],
        }));
        let weak_chain = Arc::downgrade(&chain);
        tokio::spawn(async move {
            sleep(SLOT_DURATION).await;
            while weak_chain.upgrade().map(|chain| chain.lock().finalize_block()).is_some() {
                sleep(SLOT_DURATION).await;
            }
        });
        Self { chain, command_index: 0 }
    }

    /// Waits until the uplink has carried the earlier submissions and `entry_count` more entries.
    async fn upload_entries(&self, entry_count: usize) {
        let delay = {
            let (mut chain, now) = (self.chain.lock(), Instant::now());
            let delay = chain.uplink_idle_time.saturating_duration_since(now)
                + chain.entry_upload_time * entry_count as u32;
            chain.uplink_idle_time = now + delay;
            chain.max_upload_delay = chain.max_upload_delay.max(delay);
            delay
        };
        if !delay.is_zero() {
            sleep(delay).await;
        }
    }

    /// One direction of an exchange. A fault delays or loses it.
    async fn transmit_message(&self) -> Result<(), ClientError> {
        let (delay, is_lost) = {
            let mut chain = self.chain.lock();
            let delay_ms =
                if chain.draw_fault() { chain.generator.random_range(0..9_000) } else { 50 };
            (Duration::from_millis(delay_ms), chain.draw_fault())
        };
        sleep(delay).await;
        match is_lost {
            true => Err(ClientError::NoResponse { node: "model".into(), cause: "lost".into() }),
            false => Ok(()),
        }
    }
}

impl LaneNetwork for ModelNetwork {
    fn get_slot_duration(&self) -> Duration {
        SLOT_DURATION
    }

    fn get_max_refusal_height(&self) -> Height {
        Height(self.chain.lock().get_height())
    }

    async fn is_lane_end_disputed(&self, _: AccountKey, _: crate::LanePosition) -> bool {
        false
    }

    async fn choose_expiry_slot(&self) -> Result<(Hash, u32), ClientError> {
        let expiry_slot = self.chain.lock().get_height() as u32 + 15;
        self.transmit_message().await.map(|()| (CHAIN_ID, expiry_slot))
    }

    async fn get_lane(
        &self,
        _: AccountKey,
        lane: LaneId,
        min_height: Height,
    ) -> Result<LaneResponse, ClientError> {
        let response = {
            let mut chain = self.chain.lock();
            let lag =
                if chain.fault_probability > 0.0 { chain.generator.random_range(0..=3) } else { 0 };
            let height = chain.follower_height.unwrap_or(chain.get_height().saturating_sub(lag));
            let height = height.max(min_height.0);
            let height = chain.rollback_height.unwrap_or(height);
            if height < min_height.0 {
                return Err(create_refusal(ErrorCode::Syncing, Outcome::Paid));
            }
            let LaneRecord { count, digest, last_transaction_id } = chain.get_lane(height, lane);
            let last_transaction_id = (count > 0).then_some(last_transaction_id);
            LaneResponse { count, digest, last_transaction_id, height: Height(height) }
        };
        self.transmit_message().await.map(|()| response)
    }

    async fn submit_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        let id = transaction.id;
        self.upload_entries(transaction.signed.transaction.count_entries()).await;
        self.transmit_message().await.map_err(|error| SubmitError::Undecided(id, error))?;
        let result = {
            let mut chain = self.chain.lock();
            chain.find_terminal_status(id).map(Ok).unwrap_or_else(|| {
                chain.check_admission(&transaction.signed.transaction)?;
                chain.pool.push((self.command_index, transaction.clone()));
                Ok(PaymentResponse::without_block(id, PaymentStatus::Pending))
            })
        };
        self.transmit_message().await.map_err(|error| SubmitError::Undecided(id, error))?;
        result.map_err(SubmitError::NotAccepted)
    }

    async fn wait_for_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        loop {
            let status = self.chain.lock().find_terminal_status(transaction.id);
            if let Some(status) = status {
                let result = self.transmit_message().await;
                return result
                    .map(|()| status)
                    .map_err(|error| SubmitError::Undecided(status.id, error));
            }
            sleep(SLOT_DURATION / 8).await;
        }
    }
}
