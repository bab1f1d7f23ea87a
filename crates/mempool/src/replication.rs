//! The acknowledgement rule: when a batch counts as held by more than a third of stake, so that
//! every quorum contains a holder. `journal/replicated-acknowledgements.md` compares its forms.

use std::ops::Range;

use slotfin_types::{Bitfield, Membership, NodeIndex, Stake, hash_parts};

/// Up to this size every member sends receipts. Above it, sampling saves over half of them.
const MAX_EXACT_NODES: usize = 256;
/// The stake is divided into this many equal strata, and one point is drawn from each.
const SAMPLE_SIZE: u128 = 128;
/// A third of stake owns this many points with a probability of at most 3 in a million. Two thirds
/// own fewer with a probability of at most 6 in 10,000.
const SAMPLE_THRESHOLD: usize = 68;

/// The nodes that are known to hold one batch.
#[derive(Default)]
pub(crate) struct Holders {
    nodes: Bitfield,
    stake: Stake,
    sample_point_count: usize,
    /// The holders that have stake in the next validator set, weighted by that set.
    next: Option<Box<Holders>>,
}

impl Holders {
    pub fn contains(&self, node: NodeIndex) -> bool {
        self.nodes.contains(node.to_usize())
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn stake(&self) -> Stake {
        self.stake
    }
}

pub(crate) struct ReplicationRule {
    /// Each member's part of the interval from 0 to `total_stake`.
    stake_ranges: Vec<Range<u64>>,
    total_stake: u128,
    /// The rule of the next validator set, while an accepted change is pending.
    next: Option<Box<ReplicationRule>>,
}

impl ReplicationRule {
    pub fn new(membership: &Membership) -> Self {
        let stake_ranges = membership.iter_nodes().scan(0, |end, node| {
            let start = std::mem::replace(end, *end + membership.get_node_stake(node).0);
            Some(start..*end)
        });
        Self {
            stake_ranges: stake_ranges.collect(),
            total_stake: membership.total_stake().0.into(),
            next: None,
        }
    }

    /// A rule that also counts holders in `next_membership`, the set of an accepted change.
    pub fn with_next_set(membership: &Membership, next_membership: Option<&Membership>) -> Self {
        Self { next: next_membership.map(Self::new).map(Box::new), ..Self::new(membership) }
    }

    fn has_stake(&self, node: NodeIndex) -> bool {
        self.stake_ranges.get(node.to_usize()).is_some_and(|stake_range| !stake_range.is_empty())
    }

    fn is_sampled(&self) -> bool {
        self.stake_ranges.len() > MAX_EXACT_NODES
    }

    fn count_sample_points(&self, sample_seed: u32, stake_range: &Range<u64>) -> usize {
        let scaled =
            u128::from(stake_range.start) * SAMPLE_SIZE..u128::from(stake_range.end) * SAMPLE_SIZE;
        let strata = scaled.start / self.total_stake..scaled.end.div_ceil(self.total_stake);
        let points = strata.map(|stratum| {
            let digest = hash_parts(&[&sample_seed.to_le_bytes(), &stratum.to_le_bytes()]);
            let offset = u128::from_le_bytes(digest.0.as_chunks().0[0]) % self.total_stake;
            stratum * self.total_stake + offset
        });
        points.filter(|point| scaled.contains(point)).count()
    }

    /// Whether `node` sends a receipt for a batch with `sample_seed`.
    pub fn sends_receipt(&self, sample_seed: u32, node: NodeIndex) -> bool {
        self.stake_ranges.get(node.to_usize()).is_some_and(|stake_range| match self.is_sampled() {
            true => self.count_sample_points(sample_seed, stake_range) > 0,
            false => !stake_range.is_empty(),
        }) || self.next.as_ref().is_some_and(|next| next.sends_receipt(sample_seed, node))
    }

    /// Adds `node` to `holders`. `sample_seed` is `None` for a peer's batch, because a sample proves
    /// something only to the node that drew it.
    pub fn add_holder(&self, holders: &mut Holders, node: NodeIndex, sample_seed: Option<u32>) {
        if let Some(stake_range) = self.stake_ranges.get(node.to_usize())
            && holders.nodes.insert(node.to_usize())
        {
            holders.stake = holders.stake + (stake_range.end - stake_range.start);
            if let Some(sample_seed) = sample_seed.filter(|_| self.is_sampled()) {
                holders.sample_point_count += self.count_sample_points(sample_seed, stake_range);
            }
        }
        if let Some(next) = self.next.as_ref().filter(|next| next.has_stake(node)) {
            next.add_holder(holders.next.get_or_insert_default(), node, sample_seed);
        }
    }

    /// Weighs `holders`, which an earlier epoch's rule has counted, by this rule's stakes.
    pub fn recount_holders(&self, holders: &mut Holders) {
        for index in std::mem::take(holders).nodes.iter() {
            self.add_holder(holders, NodeIndex(index as u32), None);
        }
    }

    /// One node alone is not enough, unless it is a quorum: its disk or its uplink may fail.
    pub fn is_replicated(&self, holders: &Holders) -> bool {
        let tripled_stake = 3 * u128::from(holders.stake.0);
        tripled_stake >= 2 * self.total_stake
            || (tripled_stake > self.total_stake && holders.node_count() >= 2)
            || (holders.sample_point_count >= SAMPLE_THRESHOLD && holders.node_count() >= 2)
    }

    /// Whether `holders` suffice in the current set and in the next one, if there is one. A handover
    /// can remove every holder of the current set.
    pub fn is_replicated_in_all_sets(&self, holders: &Holders) -> bool {
        self.is_replicated(holders)
            && self.next.as_ref().is_none_or(|next| {
                holders.next.as_ref().is_some_and(|next_holders| next.is_replicated(next_holders))
            })
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng as _, seq::SliceRandom as _};
    use rand_chacha::ChaCha8Rng;
    use slotfin_types::{ChainSpec, Genesis, GenesisValidator};

    use super::*;

    fn create_spec(stakes: &[u64]) -> ChainSpec {
        let validators = (0..).map(NodeIndex).zip(stakes.iter().copied());
        ChainSpec::new(Genesis::without_keys(stakes.len(), validators)).unwrap()
    }

    fn create_rule(stakes: &[u64]) -> ReplicationRule {
        ReplicationRule::new(&create_spec(stakes).membership)
    }

    /// The holders that the origin knows of after the receipts of `nodes`.
    fn collect_receipts(rule: &ReplicationRule, seed: u32, nodes: &[u32]) -> Holders {
        let mut holders = Holders::default();
        for node in nodes.iter().copied().map(NodeIndex) {
            if rule.sends_receipt(seed, node) {
                rule.add_holder(&mut holders, node, Some(seed));
            }
        }
        holders
    }

    #[test]
    fn exactly_a_third_is_not_enough_and_repeats_and_observers_do_not_count() {
        let rule = create_rule(&[2, 1, 1, 5]);
        assert!(!rule.is_replicated(&collect_receipts(&rule, 0, &[0, 1, 1, 4])));
        assert!(rule.is_replicated(&collect_receipts(&rule, 0, &[0, 1, 2])));
        assert!(!rule.is_replicated(&collect_receipts(&rule, 0, &[3])));
        assert!(rule.is_replicated(&collect_receipts(&rule, 0, &[1, 3])));
    }

    fn create_joint_rule(stakes: &[u64], next_stakes: &[u64]) -> ReplicationRule {
        let [current, next] = [stakes, next_stakes].map(|stakes| {
            let validators = (0..).map(NodeIndex).zip(stakes.iter().copied());
            let validators = validators.filter(|(_, stake)| *stake > 0);
            let mut set = create_spec(&vec![1; stakes.len()]).set;
            let template = set.validators[0].clone();
            set.validators = Vec::from_iter(validators.map(|(node, stake)| GenesisValidator {
                node,
                stake,
                ..template.clone()
            }));
            Membership::new(&set)
        });
        ReplicationRule::with_next_set(&current, Some(&next))
    }

    #[test]
    fn an_accepted_change_requires_holders_in_both_sets() {
        let rule = create_joint_rule(&[1, 0, 0], &[0, 1, 1]);
        for (nodes, expected) in
            [(&[0][..], false), (&[0, 1], false), (&[1, 2], false), (&[0, 1, 2], true)]
        {
            let mut holders = collect_receipts(&rule, 0, nodes);
            assert_eq!(rule.is_replicated_in_all_sets(&holders), expected, "{nodes:?}");
            rule.recount_holders(&mut holders);
            assert_eq!(rule.is_replicated_in_all_sets(&holders), expected, "{nodes:?}");
        }
    }

    #[test]
    fn each_set_has_its_own_sample() {
        let rule =
            create_joint_rule(&[[1; 300], [0; 300]].concat(), &[[0; 300], [1; 300]].concat());
        for (nodes, expected) in [(0..400, false), (200..600, false), (100..500, true)] {
            let holders = collect_receipts(&rule, 0, &Vec::from_iter(nodes.clone()));
            assert_eq!(rule.is_replicated_in_all_sets(&holders), expected, "{nodes:?}");
        }
    }

    #[test]
    fn a_sample_has_its_size_and_follows_stake() {
        let rule = create_rule(&[&[999][..], &[3; 999]].concat());
        for seed in 0..20 {
            let holders = collect_receipts(&rule, seed, &Vec::from_iter(0..1_000));
            assert_eq!(holders.sample_point_count, 128);
            assert_eq!(collect_receipts(&rule, seed, &[0]).sample_point_count, 32);
        }
    }

    #[test]
    fn a_sample_separates_one_third_from_two_thirds() {
        let (rule, mut nodes) = (create_rule(&[1; 999]), Vec::from_iter(0..999));
        let (mut rng, mut success_counts) = (ChaCha8Rng::seed_from_u64(1), [0; 2]);
        for seed in 0..1_000 {
            nodes.shuffle(&mut rng);
            for (count, side) in success_counts.iter_mut().zip([&nodes[..333], &nodes[333..]]) {
                *count += u32::from(rule.is_replicated(&collect_receipts(&rule, seed, side)));
            }
        }
        assert!(success_counts[0] == 0 && success_counts[1] >= 995, "{success_counts:?}");
    }
}
