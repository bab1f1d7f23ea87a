//! Draws and signs the jobs of `traffic.transaction_jobs_per_s`. It does no I/O.
//!
//! A job knows nothing of the chain. It guesses signer sets, freezes and small balances, and competes
//! with itself for its lane, so runs reach every refusal and outcome.

use std::ops::Range;

use rand::{Rng as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;
use slotfin_crypto::WalletKey;
use slotfin_types::{
    AccountKey, AccountRole, LaneId, LaneRecord, NodeIndex, Operation, Payment, PaymentId,
    Reference, SignedTransaction, SignerSet, Transaction, UnixMs, hash_parts,
};

use super::workload::{EXPIRY_SLOTS, Workload, draw_rank};
use crate::history::{PaymentKind, Submission};

/// The accounts that jobs fund, freeze and give signer sets. The load's payments never touch them.
const CONTENDED_ACCOUNT_COUNT: u8 = 4;
/// Two spends of this size often exceed such an account's balance.
const MAX_CONTENDED_AMOUNT: u64 = 100_000;
const MAX_OPERATIONS: usize = 62;

/// What one request submits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unit {
    /// A plain payment.
    Payment(Payment),
    /// A transaction.
    Transaction(SignedTransaction),
}

fn derive_key(name: &str, index: u8) -> WalletKey {
    WalletKey::from_seed(hash_parts(&[b"slotfin/load/", name.as_bytes(), &[index]]).0)
}

/// The key to which a change with `set_roles` gives `role`.
pub fn derive_role_key(role: AccountRole) -> WalletKey {
    derive_key(role.get_name(), 0)
}

/// The accounts of jobs that are not in genesis.
pub fn list_job_accounts() -> Vec<AccountKey> {
    let keys = (0..CONTENDED_ACCOUNT_COUNT).map(|index| derive_key("account", index));
    keys.chain(AccountRole::ALL.map(derive_role_key)).map(|key| key.get_account()).collect()
}

struct Job<'a> {
    workload: &'a Workload,
    rng: ChaCha8Rng,
    /// Also the job's lane. The start time separates two runs on one chain.
    reference: Reference,
    start_ms: UnixMs,
    units: Vec<(Unit, Submission)>,
}

impl Workload {
    /// The units of the jobs that start in `span_ms`, which is relative to time 0. Some are scheduled
    /// up to two slots later. Jobs have random streams of their own, so they change no payment.
    pub fn generate_jobs(&self, span_ms: Range<u64>) -> Vec<(Unit, Submission)> {
        let scenario = &self.run.scenario;
        let rate = u64::from(scenario.traffic.transaction_jobs_per_s);
        let [first, end] = [span_ms.start, span_ms.end]
            .map(|elapsed_ms| (elapsed_ms.min(scenario.get_duration_ms()) * rate).div_ceil(1_000));
        Vec::from_iter((first..end).flat_map(|number| {
            let mut job = Job {
                workload: self,
                rng: ChaCha8Rng::seed_from_u64(scenario.seed),
                reference: Reference(
                    (u128::from(!self.run.start_ms) << 64 | u128::from(number)).to_be_bytes(),
                ),
                start_ms: self.run.start_ms + number * 1_000 / rate,
                units: Vec::new(),
            };
            job.rng.set_stream(1 << 63 | number);
            job.draw_units();
            job.units
        }))
    }
}

impl Job<'_> {
    fn draw_units(&mut self) {
        let (workload, reference) = (self.workload, self.reference);
        let rank = draw_rank(&workload.sender_ranks, &mut self.rng);
        let key = derive_key("account", self.rng.random_range(0..CONTENDED_ACCOUNT_COUNT));
        let (account, amount) =
            (key.get_account(), self.rng.random_range(1..=MAX_CONTENDED_AMOUNT));
        let [compliance, issuer] = AccountRole::ALL.map(derive_role_key);
        let credit = Operation::Transfer { recipient: account, amount, reference };
        match self.rng.random_range(0..12) {
            0..3 => workload.with_key(rank, |key| {
                let operations = [self.draw_transfers(MAX_OPERATIONS - 1), vec![credit]].concat();
                self.add_transaction(key, &[key], operations, None, 0);
            }),
            3 => workload.with_key(rank, |key| self.add_payroll(key)),
            4..6 => self.add_shared_spend(&key, amount),
            6 => self.add_rotation(&key),
            7 => {
                self.add_payment(&key, workload.get_account(rank), amount);
                workload.with_key(rank, |key| self.add_payment(key, account, amount));
            }
            8 => {
                let operations =
                    vec![Operation::SetFrozen { account, is_frozen: self.rng.random_bool(0.35) }];
                self.add_transaction(&compliance, &[&compliance], operations, None, 0);
            }
            9 => {
                let operations =
                    vec![Operation::Seize { account, amount: amount.div_ceil(4), reference }];
                self.add_transaction(&issuer, &[&issuer], operations, None, 0);
            }
            _ => {
                let (mint, burn) =
                    (Operation::Mint { amount, reference }, Operation::Burn { amount, reference });
                let choices = [vec![mint.clone()], vec![mint, credit], vec![burn]];
                let operations = choices.choose(&mut self.rng).cloned().unwrap_or_default();
                self.add_transaction(&issuer, &[&issuer], operations, None, 0);
            }
        }
    }

    /// Mostly a few, and sometimes `max_count`.
    fn draw_transfers(&mut self, max_count: usize) -> Vec<Operation> {
        let count = (2 << self.rng.random_range(0..=max_count.ilog2())).min(max_count);
        Vec::from_iter((0..count).map(|_| Operation::Transfer {
            recipient:
                self.workload.get_account(draw_rank(&self.workload.recipient_ranks, &mut self.rng)),
            amount: self.rng.random_range(1..=100),
            reference: self.reference,
        }))
    }

    /// Two clients pipeline the same rows in one lane, grouped differently.
    fn add_payroll(&mut self, key: &WalletKey) {
        let rows = self.draw_transfers(2 * MAX_OPERATIONS);
        let max_delay_ms = 2 * self.workload.run.scenario.network.slot_duration_ms;
        for delay_ms in [0, self.rng.random_range(0..max_delay_ms)] {
            let mut record = LaneRecord::default();
            let group_size = rows.len().div_ceil(self.rng.random_range(1..=4)).min(MAX_OPERATIONS);
            for group in rows.chunks(group_size) {
                record = self.add_transaction(key, &[key], group.to_vec(), Some(record), delay_ms);
            }
        }
    }

    /// The account's own key, and two subsets of its shared keys, sign the same lane position.
    fn add_shared_spend(&mut self, key: &WalletKey, amount: u64) {
        let [first, second, third] = [0, 1, 2].map(|index| derive_key("signer", index));
        let (recipient, reference) = (self.workload.get_account(0), self.reference);
        for signers in [&[key][..], &[&first, &second], &[&second, &third]] {
            let operations = vec![Operation::Transfer { recipient, amount, reference }];
            self.add_transaction(key, signers, operations, Some(LaneRecord::default()), 0);
        }
    }

    /// Moves an account from its own key to two of three shared keys, or back.
    fn add_rotation(&mut self, key: &WalletKey) {
        let shared_keys = [0, 1, 2].map(|index| derive_key("signer", index));
        let set = match self.rng.random() {
            true => SignerSet::new(shared_keys.iter().map(WalletKey::get_account).collect(), 2),
            false => SignerSet::from_account(key.get_account()),
        };
        let signers = [key, &shared_keys[0], &shared_keys[2]];
        self.add_transaction(
            key,
            &signers,
            vec![Operation::SetSigners(set)],
            Some(LaneRecord::default()),
            0,
        );
    }

    fn get_expiry_slot(&self, delay_ms: u64) -> u32 {
        (self.workload.run.get_clock().get_slot(self.start_ms + delay_ms) + EXPIRY_SLOTS).0 as u32
    }

    fn add_payment(&mut self, key: &WalletKey, recipient: AccountKey, amount: u64) {
        let chain_id = &self.workload.run.chain_id;
        let payment =
            key.sign_payment(chain_id, recipient, amount, self.get_expiry_slot(0), self.reference);
        self.add_unit(payment.compute_id(chain_id), Unit::Payment(payment), 0);
    }

    /// With a `position`, the transaction is in the job's lane. Returns the position after it.
    fn add_transaction(
        &mut self,
        sender: &WalletKey,
        signers: &[&WalletKey],
        operations: Vec<Operation>,
        position: Option<LaneRecord>,
        delay_ms: u64,
    ) -> LaneRecord {
        let (chain_id, record) = (&self.workload.run.chain_id, position.unwrap_or_default());
        let transaction = Transaction {
            sender: sender.get_account(),
            expiry_slot: self.get_expiry_slot(delay_ms),
            lane: position.map_or(LaneId::NONE, |_| LaneId(self.reference.0)),
            lane_count: record.count,
            lane_digest: record.digest,
            signers: Vec::new(),
            operations,
        };
        let signed = WalletKey::sign_with_keys(signers, chain_id, transaction);
        let id = signed.transaction.compute_id(chain_id);
        let next_position = signed.transaction.compute_next_lane(id);
        self.add_unit(id, Unit::Transaction(signed), delay_ms);
        next_position
    }

    /// Each unit has an entry node of its own, so a lane is reordered in transit.
    fn add_unit(&mut self, id: PaymentId, unit: Unit, delay_ms: u64) {
        let entry_node = NodeIndex(draw_rank(&self.workload.entry_ranks, &mut self.rng) as u32);
        let (kind, scheduled_ms) = (PaymentKind::Contended, self.start_ms + delay_ms);
        self.units.push((
            unit,
            Submission { id, kind, entry_node, scheduled_ms, ..Submission::default() },
        ));
    }
}
