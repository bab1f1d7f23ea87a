//! The pipelined writer of a lane, which payrolls, refunds and drafts share.
//!
//! A round reads the lane, and then submits the remaining operations in order without waiting for
//! finality. It ends at its first transaction that is not finalized. The ledger applies a position
//! once, so a round may overlap an earlier one, or another process.

use std::{collections::HashMap, pin::pin, time::Duration};

use futures_util::{StreamExt as _, future::join_all, stream::FuturesOrdered};
use parking_lot::Mutex;
use slotfin_types::{
    DeclineCode, Hash, Height, MAX_TRANSACTION_ENTRIES, Operation, PaymentId,
    api::{ErrorCode, PaymentResponse, PaymentStatus},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{LanePosition, LaneSigner, network::LaneNetwork};
use crate::{
    Client, ClientError, MAX_CONCURRENT_SETTLEMENTS, SubmitError, TransactionWithId,
    node::MAX_BATCH_TRANSACTIONS,
};

/// Twice the lifetime of a transaction.
const DEFAULT_TIMEOUT_SLOTS: u32 = 30;
const MAX_ROUNDS_PER_SLOT: u32 = 4;
const MAX_TRANSACTIONS_IN_FLIGHT: usize = MAX_CONCURRENT_SETTLEMENTS / MAX_TRANSACTION_ENTRIES;
/// In transactions. An uplink of 1 Mbit/s carries these in a third of a second.
const MIN_GROUP_SIZE: usize = 4;
const FIRST_GROUP_SIZE: usize = 16;

/// The settings of a [`LaneWriter`].
#[derive(Clone, Copy, Debug, Default)]
pub struct LaneOptions {
    /// Whether the operations must share one transaction, so that all apply or none does.
    pub is_atomic: bool,
    /// The time without a newly applied operation after which the writer gives up. Default: 30 slots.
    pub timeout: Option<Duration>,
}

/// How far a lane has applied the operations of a [`LaneWriter`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneProgress {
    /// This many of the first operations have applied, whoever sent them.
    pub applied_count: usize,
    /// The transaction that applied the last of them. Its receipt proves all of them.
    pub last_transaction_id: Option<PaymentId>,
    /// The height as of which that holds.
    pub height: Height,
}

/// Why a transaction did not apply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Rejection {
    /// The ledger's cause, if the transaction was declined or would be.
    pub decline_code: Option<DeclineCode>,
    /// The API's code, if a node refused the transaction.
    pub error_code: Option<ErrorCode>,
    /// The index of the writer's operation that is the cause, if a single one is.
    pub operation_index: Option<usize>,
    /// The cause as text.
    pub message: String,
}

impl Rejection {
    /// The error if another node shows that the lane has applied more operations.
    pub fn to_disputed_error(&self) -> LaneError {
        LaneError::Undecided(format!("one node reports \"{self}\", but another denies it"))
    }
}

/// Why a [`LaneWriter`] has stopped. After any of these, it is safe to write the same lane again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LaneError {
    /// The lane has applied this many operations, which are no prefix of the writer's. Any of the
    /// writer's may be among them, so [`LaneProgress::applied_count`] is only a lower bound. Nothing
    /// that the writer has sent can still apply.
    #[error("the lane has applied {0} operations that differ from these, or are more than these")]
    Mismatch(u64),
    /// The operations from [`LaneProgress::applied_count`] on have not applied, and nothing that the
    /// writer has sent can still apply.
    #[error(transparent)]
    Rejected(Rejection),
    /// More operations than [`LaneProgress::applied_count`] may have applied, or may still.
    #[error("{0}")]
    Undecided(String),
}

/// The end of a round before its last operation.
struct Failure {
    /// The index of the first operation of the transaction that failed.
    start_index: usize,
    rejection: Rejection,
    /// Whether a new transaction would fail too.
    is_lasting: bool,
    /// Whether the nodes contradict each other about the transaction, which no round resolves.
    is_disputed: bool,
}

impl Failure {
    fn new(start_index: usize, message: impl ToString, is_lasting: bool) -> Self {
        let (decline_code, error_code, operation_index) = Default::default();
        let message = message.to_string();
        let rejection = Rejection { decline_code, error_code, operation_index, message };
        Self { start_index, rejection, is_lasting, is_disputed: false }
    }

    fn with_decline(mut self, code: Option<DeclineCode>, operation_index: Option<u8>) -> Self {
        self.is_lasting &= code != Some(DeclineCode::LaneConflict);
        self.rejection.decline_code = code;
        self.rejection.operation_index =
            operation_index.map(|index| self.start_index + usize::from(index));
        self
    }
}

/// A transaction with the answer to its submission.
struct SentTransaction {
    transaction: TransactionWithId,
    answer: Result<PaymentResponse, SubmitError>,
}

struct WriterState {
    progress: LaneProgress,
    progress_time: Instant,
    /// The last reason for a lack of progress.
    last_cause: Option<String>,
    /// The sent transactions that a node may hold.
    open_transactions: HashMap<PaymentId, TransactionWithId>,
    /// A declined id stays declined, so its replacement needs another expiry slot.
    min_expiry_slot: u32,
    max_signed_expiry_slot: u32,
    /// Halved when a limit of the chain refuses a transaction for its size.
    max_operation_count: usize,
}

/// Makes a lane apply a list of operations, each once. It keeps no state outside the chain: after a
/// crash, write the same operations from the same start, on any machine. The list may have grown,
/// and operations that have not applied may have changed.
///
/// ```no_run
/// # use slotfin_client::{*, types::Operation};
/// # async fn refund(client: Client, wallet: WalletKey, outbox: Vec<Operation>) -> Result<(), LaneError> {
/// let (signer, start) = (TransactionSigner::from(wallet), LanePosition::from_name("refunds"));
/// LaneWriter::new(&client, &signer, start, &outbox, LaneOptions::default()).write_operations().await?;
/// let next_start = start.add_operations(&outbox); // store it, and remove these rows from the outbox
/// # Ok(())
/// # }
/// ```
pub struct LaneWriter<'a, N = Client> {
    network: &'a N,
    signer: &'a dyn LaneSigner,
    start: LanePosition,
    operations: &'a [Operation],
    options: LaneOptions,
    state: Mutex<WriterState>,
}

impl<'a, N: LaneNetwork> LaneWriter<'a, N> {
    /// A writer of `operations` from `start`. Sends nothing yet. It does not check the operations'
    /// accounts; see [`check_accounts`](crate::check_accounts).
    pub fn new(
        client: &'a N,
        signer: &'a dyn LaneSigner,
        start: LanePosition,
        operations: &'a [Operation],
        options: LaneOptions,
    ) -> Self {
        let state = WriterState {
            progress: LaneProgress::default(),
            progress_time: Instant::now(),
            last_cause: None,
            open_transactions: HashMap::new(),
            min_expiry_slot: 0,
            max_signed_expiry_slot: 0,
            max_operation_count: MAX_TRANSACTION_ENTRIES,
        };
        Self { network: client, signer, start, operations, options, state: state.into() }
    }

    /// What the writer has seen so far. It may be called during [`Self::write_operations`].
    pub fn get_progress(&self) -> LaneProgress {
        self.state.lock().progress
    }

    /// Reads the lane as of `min_height` or later, and compares it with the operations.
    pub async fn read_progress(&self, min_height: Height) -> Result<LaneProgress, LaneError> {
        let (start, min_height) = (self.start, min_height.max(self.get_progress().height));
        // Its count stays 0, so each round would apply the first operations again.
        if start.lane == LanePosition::NONE.lane {
            let message =
                "the lane is zero, which means none; expected one that records operations";
            return Err(LaneError::Rejected(Failure::new(0, message, true).rejection));
        }
        let record =
            (self.network.get_lane(self.signer.get_sender(), start.lane, min_height).await)
                .map_err(|error| LaneError::Undecided(format!("cannot read the lane: {error}")))?;
        let applied_count = record.count.checked_sub(start.count).ok_or_else(|| {
            LaneError::Undecided(format!(
                "the lane has count {} at height {}, expected at least the start's {}",
                record.count, record.height, start.count
            ))
        })? as usize;
        let applied = self.operations.get(..applied_count);
        if applied.is_none_or(|applied| start.add_operations(applied).digest != record.digest) {
            return Err(LaneError::Mismatch(record.count));
        }
        let last_transaction_id = record.last_transaction_id;
        self.record_progress(LaneProgress {
            applied_count,
            last_transaction_id,
            height: record.height,
        });
        Ok(self.get_progress())
    }

    fn record_progress(&self, progress: LaneProgress) {
        let mut state = self.state.lock();
        if progress.applied_count > state.progress.applied_count {
            (state.progress_time, state.last_cause) = (Instant::now(), None);
        }
        state.progress =
            LaneProgress { height: progress.height.max(state.progress.height), ..progress };
    }

    /// Succeeds once the finalized lane has applied all operations. Safe to cancel and to repeat.
    pub async fn write_operations(&self) -> Result<LaneProgress, LaneError> {
        self.state.lock().progress_time = Instant::now();
        tokio::select! {
            biased;
            result = self.run_rounds() => result.map(|()| self.get_progress()),
            message = self.wait_for_timeout() => Err(LaneError::Undecided(message)),
        }
    }

    async fn wait_for_timeout(&self) -> String {
        loop {
            // The client learns the slot duration with its first answer.
            let slot_duration = self.network.get_slot_duration();
            let timeout = self.options.timeout.unwrap_or(slot_duration * DEFAULT_TIMEOUT_SLOTS);
            let idle_time = self.state.lock().progress_time.elapsed();
            if idle_time >= timeout {
                let cause = self.state.lock().last_cause.take();
                let suffix = cause.map(|cause| format!(": {cause}")).unwrap_or_default();
                return format!("nothing was finalized for {} s{suffix}", timeout.as_secs());
            }
            sleep((timeout - idle_time).min(slot_duration)).await;
        }
    }

    async fn run_rounds(&self) -> Result<(), LaneError> {
        let (mut failure, mut next_round_time) = (None::<Failure>, Instant::now());
        loop {
            sleep_until(next_round_time).await;
            next_round_time =
                Instant::now() + self.network.get_slot_duration() / MAX_ROUNDS_PER_SLOT;
            let progress = match self.read_progress(Height(0)).await {
                Ok(progress) if progress.applied_count == self.operations.len() => return Ok(()),
                Err(LaneError::Undecided(cause)) => {
                    self.state.lock().last_cause = Some(cause);
                    continue;
                }
                result => result?,
            };
            // A failure concerns one id. It concerns the operations only if the lane stands there.
            failure.take_if(|failure| {
                !failure.is_lasting || failure.start_index != progress.applied_count
            });
            if let Some(Failure { rejection, .. }) = &failure {
                let open = Vec::from_iter(self.state.lock().open_transactions.values().cloned());
                if open.is_empty() {
                    let end = self.start.add_operations(&self.operations[..progress.applied_count]);
                    if self.network.is_lane_end_disputed(self.signer.get_sender(), end).await {
                        return Err(rejection.to_disputed_error());
                    }
                    return Err(LaneError::Rejected(rejection.clone()));
                }
                join_all(open.iter().map(|transaction| self.wait_for_transaction(transaction)))
                    .await;
                continue;
            }
            let Err(new_failure) = self.run_round(progress).await else { return Ok(()) };
            if new_failure.is_disputed {
                return Err(LaneError::Undecided(new_failure.rejection.message));
            }
            self.state.lock().last_cause = Some(new_failure.rejection.message.clone());
            failure = Some(new_failure);
        }
    }

    /// Succeeds if the transaction with the last operation is finalized.
    async fn run_round(&self, progress: LaneProgress) -> Result<(), Failure> {
        let mut position = self.start.add_operations(&self.operations[..progress.applied_count]);
        let (mut settlements, mut size) = (FuturesOrdered::new(), FIRST_GROUP_SIZE);
        // A group is sent once the previous one is acknowledged. One that overtook it into an earlier
        // block would be declined, and with it all later ones.
        let mut is_previous_acknowledged = true;
        while is_previous_acknowledged && self.get_index(position.count) < self.operations.len() {
            while settlements.len() + size > MAX_TRANSACTIONS_IN_FLIGHT
                && let Some(result) = settlements.next().await
            {
                self.record_progress(result?);
            }
            let (start_time, mut sending) =
                (Instant::now(), pin!(self.send_group(&mut position, size)));
            let group = loop {
                tokio::select! {
                    biased;
                    Some(result) = settlements.next() => self.record_progress(result?),
                    group = &mut sending => break group,
                }
            };
            size = self.resize_group(size, start_time.elapsed());
            for sent in group {
                is_previous_acknowledged &= sent.as_ref().is_ok_and(is_acknowledged);
                settlements.push_back(self.settle_transaction(sent, progress));
            }
        }
        while let Some(result) = settlements.next().await {
            self.record_progress(result?);
        }
        match self.get_progress().applied_count {
            count if count == self.operations.len() => Ok(()),
            count => Err(Failure::new(count, "a submission was not acknowledged", false)),
        }
    }

    /// The index of the operation at the lane's `count`.
    fn get_index(&self, count: u64) -> usize {
        (count - self.start.count) as usize
    }

    /// Keeps a request below the quarter of a slot after which the client sends it to another node.
    fn resize_group(&self, size: usize, latency: Duration) -> usize {
        match self.network.get_slot_duration() {
            slot_duration if latency < slot_duration / 10 => MAX_BATCH_TRANSACTIONS.min(size * 2),
            slot_duration if latency > slot_duration / 4 => MIN_GROUP_SIZE.max(size / 2),
            _ => size,
        }
    }

    /// Signs and submits up to `size` transactions from `position`, and advances it past them.
    async fn send_group(
        &self,
        position: &mut LanePosition,
        size: usize,
    ) -> Vec<Result<SentTransaction, Failure>> {
        let start_index = self.get_index(position.count);
        let transactions = match self.network.choose_expiry_slot().await {
            Ok((chain_id, expiry_slot)) => self.sign_group(&chain_id, expiry_slot, position, size),
            Err(error) => Err(Failure::new(start_index, error, false)),
        };
        let submit_transaction = |transaction: TransactionWithId| async move {
            // Recorded first, because the end of a round cancels its requests.
            let is_repeated = self
                .state
                .lock()
                .open_transactions
                .insert(transaction.id, transaction.clone())
                .is_some();
            let answer = self.network.submit_transaction(&transaction).await;
            if matches!(answer, Err(SubmitError::NotAccepted(_))) && !is_repeated {
                self.state.lock().open_transactions.remove(&transaction.id);
            }
            Ok(SentTransaction { transaction, answer })
        };
        match transactions {
            Ok(transactions) => join_all(transactions.into_iter().map(submit_transaction)).await,
            Err(failure) => vec![Err(failure)],
        }
    }

    fn sign_group(
        &self,
        chain_id: &Hash,
        expiry_slot: u32,
        position: &mut LanePosition,
        size: usize,
    ) -> Result<Vec<TransactionWithId>, Failure> {
        let (mut state, mut group) = (self.state.lock(), Vec::new());
        let expiry_slot = expiry_slot.max(state.min_expiry_slot);
        while group.len() < size && self.get_index(position.count) < self.operations.len() {
            let index = self.get_index(position.count);
            let remaining = &self.operations[index..];
            let offered = &remaining[..remaining.len().min(state.max_operation_count)];
            let transaction =
                match self.signer.sign_prefix(chain_id, expiry_slot, *position, offered) {
                    Ok(transaction) => transaction,
                    Err(message) if group.is_empty() => {
                        return Err(Failure::new(index, message, true));
                    }
                    Err(_) => break,
                };
            let body = &transaction.signed.transaction;
            if (body.lane, body.lane_count, body.lane_digest)
                != (position.lane, position.count, position.digest)
                || !offered.starts_with(&body.operations)
            {
                let message = format!(
                    "the signer's transaction for lane_count {} has another lane or other operations",
                    position.count
                );
                return Err(Failure::new(index, message, true));
            }
            if self.options.is_atomic && body.operations.len() < remaining.len() {
                let message = format!(
                    "one transaction holds only {} of these {} operations",
                    body.operations.len(),
                    remaining.len()
                );
                return Err(Failure::new(index, message, true));
            }
            state.max_signed_expiry_slot = state.max_signed_expiry_slot.max(body.expiry_slot);
            *position = position.add_operations(&body.operations);
            group.push(transaction);
        }
        Ok(group)
    }

    async fn wait_for_transaction(
        &self,
        transaction: &TransactionWithId,
    ) -> Result<PaymentResponse, SubmitError> {
        (self.network.wait_for_transaction(transaction).await)
            .inspect(|response| self.close_transaction(transaction.id, response))
    }

    /// Later reads of the lane include the block of the terminal `response`.
    fn close_transaction(&self, id: PaymentId, response: &PaymentResponse) {
        let mut state = self.state.lock();
        state.open_transactions.remove(&id);
        state.progress.height = state.progress.height.max(response.height.unwrap_or_default());
    }

    /// The lane's progress after `sent`. `round_start` is its progress when the round began.
    async fn settle_transaction(
        &self,
        sent: Result<SentTransaction, Failure>,
        round_start: LaneProgress,
    ) -> Result<LaneProgress, Failure> {
        let SentTransaction { transaction, answer } = sent?;
        let (id, body) = (transaction.id, &transaction.signed.transaction);
        let (start_index, operation_count) =
            (self.get_index(body.lane_count), body.operations.len());
        let response = match answer {
            Ok(response) if response.status.is_terminal() => {
                self.close_transaction(id, &response);
                response
            }
            Err(SubmitError::NotAccepted(error)) => {
                return Err(self.convert_refusal(
                    start_index,
                    operation_count,
                    round_start,
                    &error,
                ));
            }
            _ => (self.wait_for_transaction(&transaction).await)
                .map_err(|error| Failure {
                    is_disputed: matches!(&error, SubmitError::Undecided(_, cause) if cause.is_dispute()),
                    ..Failure::new(start_index, error, false)
                })?,
        };
        let height = response.height.unwrap_or_default();
        if response.status == PaymentStatus::Finalized {
            let applied_count = start_index + operation_count;
            return Ok(LaneProgress { applied_count, last_transaction_id: Some(id), height });
        }
        let mut message = format!("transaction {id} is {}", response.status);
        if let Some(code) = response.decline_code {
            message += &format!(": {code}");
            let mut state = self.state.lock();
            state.min_expiry_slot = state.max_signed_expiry_slot.saturating_add(1);
        }
        // An earlier decline is that of an equal id from another writer. Its cause may be gone.
        Err(Failure::new(start_index, message, height > round_start.height)
            .with_decline(response.decline_code, response.operation_index))
    }

    fn convert_refusal(
        &self,
        start_index: usize,
        operation_count: usize,
        round_start: LaneProgress,
        error: &ClientError,
    ) -> Failure {
        let is_lasting = match error.get_code() {
            Some(ErrorCode::TooLarge) if operation_count > 1 && !self.options.is_atomic => {
                let mut state = self.state.lock();
                state.max_operation_count = state.max_operation_count.min(operation_count / 2);
                false
            }
            Some(ErrorCode::ExpiryTooFar) => false,
            // A node checks a transaction without the effects of its unfinalized predecessors.
            _ => error.is_conclusive() && start_index == round_start.applied_count,
        };
        if is_lasting {
            // The cause may be that these operations have applied, which an older lane would hide.
            let (height, mut state) = (self.network.get_max_refusal_height(), self.state.lock());
            state.progress.height = state.progress.height.max(height);
        }
        let mut failure = Failure::new(start_index, error, is_lasting);
        failure.rejection.error_code = error.get_code();
        match error {
            ClientError::Refused { detail, .. } => {
                failure.with_decline(detail.decline_code, detail.operation_index)
            }
            _ => failure,
        }
    }
}

fn is_acknowledged(sent: &SentTransaction) -> bool {
    use PaymentStatus::{Finalized, Pending};
    sent.answer.as_ref().is_ok_and(|response| matches!(response.status, Pending | Finalized))
}
