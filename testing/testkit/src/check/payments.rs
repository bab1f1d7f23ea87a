//! Check 3: every acknowledged payment reaches one terminal status, and all statuses and balances
//! follow from the finalized chain.

use std::cmp::Reverse;

use rayon::prelude::*;
use slotfin_types::{AccountKey, Hash, Height, NodeIndex, Outcome, PaymentId, UnixMs};

use super::{
    Check, Violation, ViolationKind, ViolationList,
    replay::{MIN_PAYMENTS_PER_TASK, Replay},
};
use crate::history::{
    BalanceSample, BlockSample, ChainPayment, ChainTransaction, PaymentAnswer, PaymentKind,
    PaymentState, Submission, SubmissionOutcome, SupplySample,
};
use crate::timeline::Timeline;

/// What became of one payment id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentResult {
    /// Its most successful submission.
    pub submission: Submission,
    /// The entry node of its other submission, if it was sent to two nodes.
    pub second_entry_node: Option<NodeIndex>,
    /// The `answer_delay_ms` of that other submission, if it was acknowledged too.
    pub second_acknowledgement_delay_ms: Option<u32>,
    /// Its status according to the chain.
    pub state: PaymentState,
    /// The height of its block, or 0.
    pub height: Height,
}

impl PaymentResult {
    /// The node and the time of its first acknowledgement by an honest node.
    pub fn find_honest_acknowledgement(&self, timeline: &Timeline) -> Option<(NodeIndex, UnixMs)> {
        let Submission { outcome, entry_node, scheduled_ms, answer_delay_ms, .. } = self.submission;
        let first =
            (outcome == SubmissionOutcome::Acknowledged).then_some((entry_node, answer_delay_ms));
        let second = self.second_entry_node.zip(self.second_acknowledgement_delay_ms);
        let (node, delay_ms) =
            first.into_iter().chain(second).find(|item| timeline.is_honest(item.0))?;
        Some((node, scheduled_ms.saturating_add(delay_ms.into())))
    }
}

/// Takes all blocks from height 1 in order, then the answers, and then finishes.
pub struct PaymentChecker<'a> {
    /// In ascending id.
    results: Vec<PaymentResult>,
    /// Not yet compared, in descending height.
    balances: Vec<BalanceSample>,
    supplies: Vec<SupplySample>,
    /// By height. The entry of genesis has no root.
    chain: Vec<BlockSample>,
    replay: Replay<'a>,
    violations: ViolationList,
}

impl<'a> PaymentChecker<'a> {
    /// Starts at genesis, whose balances `get_opening_balance` returns.
    pub fn new(
        chain_id: Hash,
        mut submissions: Vec<Submission>,
        mut balances: Vec<BalanceSample>,
        get_opening_balance: &'a (dyn Fn(&AccountKey) -> u64 + Sync),
    ) -> Self {
        submissions.sort_unstable_by(|left, right| {
            let get_rank = |item: &Submission| (Reverse(item.outcome), item.answer_delay_ms);
            left.id.cmp(&right.id).then_with(|| get_rank(left).cmp(&get_rank(right)))
        });
        let groups = submissions.chunk_by(|left, right| left.id == right.id);
        let results = groups.map(|group| PaymentResult {
            submission: group[0],
            second_entry_node: group.get(1).map(|submission| submission.entry_node),
            second_acknowledgement_delay_ms: (group.get(1))
                .filter(|submission| submission.outcome == SubmissionOutcome::Acknowledged)
                .map(|submission| submission.answer_delay_ms),
            state: PaymentState::Undecided,
            height: Height(0),
        });
        balances.sort_by_key(|sample| Reverse(sample.height));
        let mut checker = Self {
            results: results.collect(),
            balances,
            supplies: Vec::new(),
            chain: Vec::new(),
            replay: Replay::new(chain_id, get_opening_balance),
            violations: ViolationList::new(Check::Payments),
        };
        checker.add_block(&BlockSample::default(), &[], &[]);
        checker
    }

    /// Before the first block: the sum of the opening balances, and what nodes reported of the supply.
    /// The latest report names the issuer and compliance, which must not have been replaced.
    pub fn set_supplies(&mut self, opening_supply: u64, mut supplies: Vec<SupplySample>) {
        supplies.sort_by_key(|sample| Reverse(sample.response.height));
        let (latest, records) =
            (supplies.first().map(|sample| sample.response), &mut self.replay.records);
        (records.issuer, records.compliance) =
            latest.map_or((None, None), |latest| (latest.issuer, latest.compliance));
        (records.supply, self.supplies) = (opening_supply.into(), supplies);
        self.compare_supplies(Height(0));
    }

    fn compare_supplies(&mut self, height: Height) {
        while let Some(SupplySample { node, response }) =
            self.supplies.pop_if(|sample| sample.response.height <= height)
        {
            let (supply, expected) = (response.supply, self.replay.records.supply);
            if i128::from(supply) != expected {
                self.violations.push(format!(
                    "node {node} reports supply {supply} at height {height}, but the balances add up to {expected}"
                ));
            }
        }
    }

    fn find_result(&self, id: &PaymentId) -> Option<usize> {
        self.results.binary_search_by(|result| result.submission.id.cmp(id)).ok()
    }

    /// Executes the next block, and compares the balances that were reported at its height.
    pub fn add_block(
        &mut self,
        block: &BlockSample,
        payments: &[ChainPayment],
        transactions: &[ChainTransaction],
    ) {
        let height = block.height;
        if height.0 != self.chain.len() as u64 {
            self.violations
                .push(format!("block {height} is listed at height {}", self.chain.len()));
        }
        self.chain.push(*block);
        self.replay.prune_ids(block.slot);
        self.replay.load_balances(payments);
        let result_indexes: Vec<_> = (payments.par_iter().with_min_len(MIN_PAYMENTS_PER_TASK))
            .map(|payment| self.find_result(&payment.id))
            .collect();
        for (payment, index) in payments.iter().zip(result_indexes) {
            let execution = self.replay.apply_payment(block.slot, payment);
            if let Err(reason) =
                execution.and(self.record_inclusion(index, payment.is_paid, height))
            {
                self.violations.push(format!("payment {} at height {height} {reason}", payment.id));
            }
        }
        for included in transactions {
            let id = included.transaction.compute_id(&self.replay.chain_id);
            let execution = self.replay.apply_transaction(block.slot, id, included);
            if let Err(reason) = execution.and(self.record_inclusion(
                self.find_result(&id),
                included.outcome == Outcome::Paid,
                height,
            )) {
                self.violations.push(format!("transaction {id} at height {height} {reason}"));
            }
        }
        self.compare_supplies(height);
        while let Some(sample) = self.balances.pop_if(|sample| sample.height <= height) {
            let expected = *self.replay.get_balance(sample.account);
            if i128::from(sample.balance) != expected {
                self.violations.push(format!(
                    "node {} reports balance {} for {} at height {height}, expected {expected}",
                    sample.node, sample.balance, sample.account
                ));
            }
        }
    }

    fn record_inclusion(
        &mut self,
        result_index: Option<usize>,
        is_paid: bool,
        height: Height,
    ) -> Result<(), String> {
        let Some(index) = result_index else { return Ok(()) };
        let result = &mut self.results[index];
        result.height = height;
        result.state = if is_paid { PaymentState::Finalized } else { PaymentState::Declined };
        if result.submission.kind == PaymentKind::BadSignature {
            Err("has an invalid signature".to_owned())
        } else if result.submission.outcome <= SubmissionOutcome::Refused {
            Err("was only ever refused".to_owned())
        } else {
            Ok(())
        }
    }

    /// The status of `result` in the chain up to `height`, or up to its tip if that is lower.
    fn get_state_at(&self, result: &PaymentResult, height: Height) -> PaymentState {
        let tip = &self.chain[height.0.min(self.chain.len() as u64 - 1) as usize];
        if result.state != PaymentState::Undecided && result.height <= height {
            result.state
        } else if tip.slot >= result.submission.id.get_expiry_slot() {
            PaymentState::Expired
        } else {
            PaymentState::Undecided
        }
    }

    /// Compares a node's answer about a submitted payment with the chain.
    pub fn check_answer(&mut self, answer: &PaymentAnswer) {
        let Some(result) = self.find_result(&answer.id).map(|index| &self.results[index]) else {
            return;
        };
        let is_terminal = answer.state != PaymentState::Undecided;
        let height = if is_terminal { Height(u64::MAX) } else { answer.node_height };
        let expected = self.get_state_at(result, height);
        let block = self.chain.get(result.height.0 as usize);
        let names_block = answer.height == result.height
            && block.is_some_and(|block| block.root.0.starts_with(&answer.root_prefix));
        if answer.state != expected || (is_terminal && !names_block) {
            self.violations.push(format!(
                "node {} at height {} reports payment {} as {:?} in block {}, but the chain has \
                 it as {expected:?} in block {}",
                answer.node,
                answer.node_height,
                answer.id,
                answer.state,
                answer.height,
                result.height
            ));
        }
    }

    /// Returns the result of each submitted id, and the violations.
    pub fn finish(mut self) -> (Vec<PaymentResult>, Vec<Violation>) {
        let mut results = std::mem::take(&mut self.results);
        for result in &mut results {
            result.state = self.get_state_at(result, Height(u64::MAX));
            let Submission { id, kind, outcome, entry_node, .. } = result.submission;
            let (violation_kind, reason) = match (kind, result.state) {
                _ if outcome != SubmissionOutcome::Acknowledged => continue,
                (PaymentKind::BadSignature, _) => {
                    (ViolationKind::Safety, "has an invalid signature")
                }
                (_, PaymentState::Undecided) => {
                    (ViolationKind::UnresolvedPayment, "reached no terminal status")
                }
                _ => continue,
            };
            let message = format!("payment {id}, acknowledged by node {entry_node}, {reason}");
            self.violations.push_with_kind(violation_kind, message);
        }
        if let Some(sample) = self.balances.first() {
            self.violations.push(format!(
                "node {} reports a balance at height {}, above the finalized chain",
                sample.node, sample.height
            ));
        }
        (results, self.violations.into_vec())
    }
}
