//! Draws and signs the payments that a scenario schedules. It does no I/O.

use std::{ops::Range, sync::OnceLock};

use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution as _, Zipf};
use slotfin_crypto::{WalletKey, compute_devnet_balance};
use slotfin_types::{AccountKey, NodeIndex, Payment, Reference, UnixMs};

use crate::{
    history::{PaymentKind, Submission},
    records::RunDescription,
};

/// A payment expires this many slots after the slot of its scheduled time.
pub(super) const EXPIRY_SLOTS: u64 = 15;
/// Small enough that the busiest sender stays funded for 10^8 payments.
const MAX_AMOUNT: u64 = 10_000;
/// The load leaves the first wallets (at most a tenth of all) to people and to other programs.
const MAX_UNTOUCHED_WALLETS: u64 = 1_000;
/// Deriving a key costs as much as signing, so the keys of the busiest ranks are kept.
const MAX_CACHED_KEYS: u64 = 1 << 17;

/// A payment with its schedule and its first entry node.
pub(super) type ScheduledPayment = (Payment, Submission);

/// The generator of a run's payments.
pub struct Workload {
    pub(super) run: RunDescription,
    pub(super) sender_ranks: Zipf<f64>,
    pub(super) recipient_ranks: Zipf<f64>,
    pub(super) entry_ranks: Zipf<f64>,
    /// They take part in nothing but double spends, so their balances are known.
    double_spend_wallets: Range<u64>,
    key_cache: Vec<OnceLock<Box<WalletKey>>>,
}

/// The fields that a payment's position in the schedule determines.
struct Draft {
    kind: PaymentKind,
    sequence: u64,
    scheduled_ms: UnixMs,
    amount: u64,
    entry_node: NodeIndex,
}

pub(super) fn draw_rank(ranks: &Zipf<f64>, rng: &mut ChaCha8Rng) -> u64 {
    ranks.sample(rng) as u64 - 1
}

impl Workload {
    /// The workload of `run`.
    pub fn new(run: &RunDescription) -> anyhow::Result<Self> {
        let (network, traffic) = (&run.scenario.network, &run.scenario.traffic);
        let untouched_count = MAX_UNTOUCHED_WALLETS.min(network.wallets / 10);
        let double_spender_count =
            if traffic.double_spend_fraction > 0.0 { network.wallets.div_ceil(20) } else { 0 };
        let rank_count = network.wallets - untouched_count - double_spender_count;
        Ok(Self {
            run: run.clone(),
            sender_ranks: Zipf::new(rank_count as f64, traffic.sender_skew)?,
            recipient_ranks: Zipf::new(rank_count as f64, traffic.recipient_skew)?,
            entry_ranks: Zipf::new(network.nodes as f64, traffic.entry_skew)?,
            double_spend_wallets: untouched_count..untouched_count + double_spender_count,
            key_cache: (0..rank_count.min(MAX_CACHED_KEYS)).map(|_| OnceLock::new()).collect(),
        })
    }

    /// Rank 0, the busiest, is the last wallet.
    pub(super) fn with_key<T>(&self, rank: u64, use_key: impl FnOnce(&WalletKey) -> T) -> T {
        let wallet_index = (self.run.scenario.network.wallets - 1).saturating_sub(rank);
        let derive_key = || WalletKey::derive_devnet(wallet_index);
        match self.key_cache.get(rank as usize) {
            Some(entry) => use_key(entry.get_or_init(|| Box::new(derive_key()))),
            None => use_key(&derive_key()),
        }
    }

    pub(super) fn get_account(&self, rank: u64) -> AccountKey {
        self.with_key(rank, WalletKey::get_account)
    }

    /// The payments of `span_ms`, which is relative to time 0. The seed and the span determine
    /// them, so any thread may generate any span.
    pub fn generate_payments(&self, span_ms: Range<u64>) -> Vec<ScheduledPayment> {
        let scenario = &self.run.scenario;
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        rng.set_stream(!span_ms.start);
        let mut payments = Vec::new();
        for elapsed_ms in span_ms {
            let [first, end] =
                [0, 1].map(|step| scenario.count_scheduled_payments(elapsed_ms + step));
            for sequence in first..end {
                let draft = Draft {
                    kind: PaymentKind::Valid,
                    sequence,
                    scheduled_ms: self.run.start_ms + elapsed_ms,
                    amount: rng.random_range(1..=MAX_AMOUNT),
                    entry_node: NodeIndex(draw_rank(&self.entry_ranks, &mut rng) as u32),
                };
                self.append_payments(draft, &mut rng, &mut payments);
            }
        }
        payments
    }

    fn append_payments(
        &self,
        draft: Draft,
        rng: &mut ChaCha8Rng,
        output: &mut Vec<ScheduledPayment>,
    ) {
        let traffic = &self.run.scenario.traffic;
        // Double spends are evenly spaced, so that each one's index follows from `sequence`.
        let count_pairs = |sequence: u64| (sequence as f64 * traffic.double_spend_fraction) as u64;
        let pair_index = count_pairs(draft.sequence);
        let draw = rng.random::<f64>() * (1.0 - traffic.double_spend_fraction);
        if count_pairs(draft.sequence + 1) > pair_index {
            output.extend(self.sign_double_spend(draft, pair_index, rng));
        } else if draw < traffic.invalid_fraction {
            output.push(self.sign_invalid_payment(draft, rng));
        } else {
            let (payment, submission) = self.sign_as_random_sender(&draft, rng);
            output.push((payment, submission));
            if draw < traffic.invalid_fraction + traffic.duplicate_fraction {
                let entry_node = self.draw_other_node(draft.entry_node, rng);
                output.push((payment, Submission { entry_node, ..submission }));
            }
        }
    }

    fn draw_other_node(&self, node: NodeIndex, rng: &mut ChaCha8Rng) -> NodeIndex {
        let node_count = self.run.scenario.network.nodes as u32;
        NodeIndex((node.0 + rng.random_range(1..node_count.max(2))) % node_count)
    }

    /// Each half spends just over half of what the wallet's earlier double spends left.
    fn sign_double_spend(
        &self,
        draft: Draft,
        pair_index: u64,
        rng: &mut ChaCha8Rng,
    ) -> [ScheduledPayment; 2] {
        let Range { start, end } = self.double_spend_wallets;
        let key = WalletKey::derive_devnet(start + pair_index % (end - start));
        let earlier_pair_count = (pair_index / (end - start)).min(64);
        let opening_balance = compute_devnet_balance(self.run.scenario.network.wallets);
        let balance = (0..earlier_pair_count)
            .fold(opening_balance, |balance, _| balance.saturating_sub(balance / 2 + 1));
        let first = Draft { kind: PaymentKind::DoubleSpend, amount: balance / 2 + 1, ..draft };
        let entry_node = self.draw_other_node(first.entry_node, rng);
        let second = Draft { sequence: !first.sequence, entry_node, ..first };
        [first, second].map(|draft| self.sign_draft(&draft, &key, rng))
    }

    fn sign_invalid_payment(&self, draft: Draft, rng: &mut ChaCha8Rng) -> ScheduledPayment {
        let kinds = [PaymentKind::BadSignature, PaymentKind::Unfunded, PaymentKind::Expired];
        let draft = Draft { kind: kinds[rng.random_range(0..kinds.len())], ..draft };
        if draft.kind == PaymentKind::Unfunded {
            return self.sign_draft(&draft, &WalletKey::from_seed(rng.random()), rng);
        }
        self.sign_as_random_sender(&draft, rng)
    }

    fn sign_as_random_sender(&self, draft: &Draft, rng: &mut ChaCha8Rng) -> ScheduledPayment {
        self.with_key(draw_rank(&self.sender_ranks, rng), |key| self.sign_draft(draft, key, rng))
    }

    fn sign_draft(&self, draft: &Draft, key: &WalletKey, rng: &mut ChaCha8Rng) -> ScheduledPayment {
        let &Draft { kind, sequence, scheduled_ms, amount, entry_node } = draft;
        let slot = self.run.get_clock().get_slot(scheduled_ms);
        let expiry_slot = if kind == PaymentKind::Expired { slot - 2 } else { slot + EXPIRY_SLOTS };
        let recipient = self.get_account(draw_rank(&self.recipient_ranks, rng));
        // The start time separates the ids of two runs on one chain.
        let reference = (u128::from(self.run.start_ms) << 64 | u128::from(sequence)).to_be_bytes();
        let chain_id = &self.run.chain_id;
        let mut payment = key.sign_payment(
            chain_id,
            recipient,
            amount,
            expiry_slot.0 as u32,
            Reference(reference),
        );
        if kind == PaymentKind::BadSignature {
            // The scalar stays canonical, so only the full verification detects the change.
            payment.signature.0[32] ^= 1;
        }
        let id = payment.compute_id(chain_id);
        (payment, Submission { id, kind, entry_node, scheduled_ms, ..Submission::default() })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn the_mix_follows_the_scenario() {
        let text = "name = 'mix'\nseed = 1\nduration_s = 1\nload = [{ tps = 2000 }]\n\
            network = { nodes = 4, wallets = 400 }\n[traffic]\nentry_skew = 1.0\n\
            duplicate_fraction = 0.2\ndouble_spend_fraction = 0.05\ninvalid_fraction = 0.1";
        let scenario = Scenario::from_toml(text).unwrap();
        let run = RunDescription { scenario, start_ms: 40_000, ..RunDescription::default() };
        let payments = Workload::new(&run).unwrap().generate_payments(0..2_000);
        assert_eq!(payments, Workload::new(&run).unwrap().generate_payments(0..2_000));

        let ids: HashSet<_> = payments.iter().map(|(_, submission)| submission.id).collect();
        assert_eq!(ids.len(), 2_100);
        assert!((330..470).contains(&(payments.len() - ids.len())));
        let count_entries =
            |node| payments.iter().filter(|item| item.1.entry_node.0 == node).count();
        assert!(count_entries(0) > 2 * count_entries(3));
        for (payment, Submission { kind, scheduled_ms, .. }) in &payments {
            let is_signed = slotfin_crypto::verify_payment(&run.chain_id, payment);
            assert_eq!(is_signed, *kind != PaymentKind::BadSignature);
            assert_eq!(payment.expiry_slot < 10, *kind == PaymentKind::Expired);
            assert!((40_000..41_000).contains(scheduled_ms));
        }

        let halves = payments.iter().filter(|item| item.1.kind == PaymentKind::DoubleSpend);
        let mut balances = HashMap::new();
        for [first, second] in halves.collect::<Vec<_>>().as_chunks().0 {
            let balance =
                balances.entry(first.0.sender).or_insert(slotfin_crypto::DEVNET_WALLET_BALANCE);
            assert!(first.0.amount <= *balance && first.0.amount + second.0.amount > *balance);
            assert_ne!(first.1.entry_node, second.1.entry_node);
            *balance -= first.0.amount;
        }
        assert_eq!(balances.len(), 20);
    }
}
