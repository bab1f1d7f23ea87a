//! Places the jobs of one tree on provers, level by level, and predicts their times.

use std::cmp::Reverse;

use slotfin_types::{NodeIndex, PROOF_BYTES, RAW_VOTE_BYTES};

use super::{
    latency::LatencyModel,
    leaves::{Leaf, Workload},
    votes::LiveVotes,
};
use crate::{
    job::{combine_shapes, make_leaf_shape, make_parent_shape},
    plan::{Output, PlannedInput, Position, Route, Source},
};

/// A preferred merger takes a merge if that starts at most this much later than on a child's prover.
const MAX_PREFERENCE_DELAY_MS: f64 = 100.0;

/// Small merges beside the large ones of a top level. They end sooner, so every node verifies their
/// proofs while the large ones still run.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EarlyMerges {
    /// The number of proofs of the level below that are broadcast as they are.
    pub unmerged_count: usize,
    pub min_fan_in: usize,
    /// The fan-in of the large merges.
    pub end_fan_in: usize,
    /// The number of merges of each fan-in in `min_fan_in..end_fan_in`.
    pub count_per_fan_in: usize,
}

impl EarlyMerges {
    /// The number of proofs beyond those that large merges of the same children would give.
    pub fn count_extra_proofs(self) -> usize {
        self.count_proofs() - self.count_children().checked_div(self.end_fan_in).unwrap_or(0)
    }

    pub fn count_children(self) -> usize {
        self.unmerged_count + self.iter_fan_ins().sum::<usize>()
    }

    pub fn count_proofs(self) -> usize {
        self.unmerged_count + (self.end_fan_in - self.min_fan_in) * self.count_per_fan_in
    }

    /// The fan-in of each merge, in ascending order.
    pub fn iter_fan_ins(self) -> impl Iterator<Item = usize> {
        (self.min_fan_in..self.end_fan_in)
            .flat_map(move |fan_in| std::iter::repeat_n(fan_in, self.count_per_fan_in))
    }
}

/// One level of merges.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Level {
    /// The number of merges besides `early_merges`.
    pub merge_count: usize,
    /// The number of proofs of the level below, the latest ones, that stay in reserve.
    pub reserve_count: usize,
    pub early_merges: EarlyMerges,
}

pub(super) struct TreeBuilder<'a> {
    latency: &'a LatencyModel<'a>,
    workload: &'a Workload,
    positions: Vec<Position>,
    /// The indexes of the highest level, in the order of their ends.
    tops: Vec<usize>,
    /// For each node, the end of its last job. It is negative before the votes are released.
    idle_times_ms: Vec<f64>,
    /// The workload's preferred mergers that have no merge yet.
    preferred_mergers: Vec<NodeIndex>,
}

impl<'a> TreeBuilder<'a> {
    /// A tree of `leaves` alone, on provers that are idle from `idle_times_ms`. If
    /// `allows_early_leaves`, a leaf of its prover's own votes does not wait for their release.
    pub fn new(
        latency: &'a LatencyModel,
        workload: &'a Workload,
        votes: &LiveVotes,
        leaves: Vec<Leaf>,
        idle_times_ms: Vec<f64>,
        allows_early_leaves: bool,
    ) -> Self {
        let mut tree = Self {
            latency,
            workload,
            positions: Vec::new(),
            tops: Vec::new(),
            idle_times_ms,
            preferred_mergers: workload.preferred_mergers.clone(),
        };
        let mut sent_bytes = vec![0; tree.idle_times_ms.len()];
        for leaf in leaves {
            tree.place_leaf(votes, leaf, allows_early_leaves, &mut sent_bytes);
        }
        tree.set_top_level(Vec::new(), 0);
        tree
    }

    /// The positions of the highest level, in the order of their ends.
    pub fn iter_tops(&self) -> impl ExactSizeIterator<Item = &Position> {
        self.tops.iter().map(|index| &self.positions[*index])
    }

    pub fn positions(&self) -> &[Position] {
        &self.positions
    }

    pub fn idle_times_ms(&self) -> &[f64] {
        &self.idle_times_ms
    }

    /// The positions, and the indexes of the top ones in the order of their ends.
    pub fn into_parts(self) -> (Vec<Position>, Vec<usize>) {
        (self.positions, self.tops)
    }

    /// Merges the top level; the earliest tops form the larger groups. If `is_regional`, tops are
    /// grouped by region first. `None` if a job exceeds the limit.
    pub fn push_level(&mut self, level: Level, is_regional: bool) -> Option<()> {
        let mut tops = std::mem::take(&mut self.tops);
        for index in tops.split_off(tops.len().checked_sub(level.reserve_count)?) {
            self.positions[index].output = Output::Reserve;
        }
        let unmerged: Vec<_> =
            tops.drain(..level.early_merges.unmerged_count.min(tops.len())).collect();
        if is_regional {
            tops.sort_by_key(|index| {
                self.latency.regions().get_region(self.positions[*index].node)
            });
        }
        let (first_index, mut remaining) = (self.positions.len(), &mut tops[..]);
        for fan_in in level.early_merges.iter_fan_ins() {
            self.place_merge(remaining.split_off_mut(..fan_in)?)?;
        }
        for remaining_count in (1..=level.merge_count).rev() {
            let fan_in = remaining.len().div_ceil(remaining_count);
            self.place_merge(remaining.split_off_mut(..fan_in)?)?;
        }
        self.set_top_level(unmerged, first_index);
        Some(())
    }

    fn set_top_level(&mut self, unmerged: Vec<usize>, first_index: usize) {
        self.tops = unmerged.into_iter().chain(first_index..self.positions.len()).collect();
        self.tops.sort_by_key(|index| {
            let top = &self.positions[*index];
            (self.latency.predict_departure_ms(top) as u64, Reverse(top.stake))
        });
    }

    fn place_leaf(
        &mut self,
        votes: &LiveVotes,
        leaf: Leaf,
        allows_early_leaves: bool,
        sent_bytes: &mut [usize],
    ) {
        let Leaf { node, segments, vote_count } = leaf;
        let remote_segments = segments.iter().filter(|(host, _)| *host != node);
        let remote_count = remote_segments.map(|(_, ranks)| ranks.len()).sum();
        let reception_ms = self.latency.predict_vote_reception_ms(remote_count);
        let (stakes, inputs): (Vec<_>, Vec<_>) = segments
            .into_iter()
            .map(|(host, ranks)| {
                let stake = votes.sum_stake(host, ranks.clone());
                // A host uploads its votes in the order of their leaves.
                let sent_bytes = &mut sent_bytes[host.to_usize()];
                *sent_bytes += usize::from(host != node) * ranks.len() * RAW_VOTE_BYTES;
                let reception_ms = if self.latency.uplinks().are_limited() {
                    reception_ms.max(self.latency.predict_transfer_ms(*sent_bytes))
                } else {
                    reception_ms
                };
                let arrival_ms = self.predict_delivery_ms(host, node, *sent_bytes, reception_ms);
                (stake, PlannedInput { source: Source::Votes { host, ranks, stake }, arrival_ms })
            })
            .unzip();
        let shape = make_leaf_shape(vote_count);
        let is_early = allows_early_leaves && remote_count == 0;
        let idle_time_ms = &mut self.idle_times_ms[node.to_usize()];
        let arrivals = inputs.iter().filter(|_| !is_early).map(|input| input.arrival_ms);
        let start_ms = arrivals.fold(*idle_time_ms, f64::max);
        *idle_time_ms = start_ms + self.workload.cost.estimate_ms(shape);
        self.positions.push(Position {
            node,
            backup: None,
            output: Output::Broadcast,
            inputs,
            shape,
            stake: stakes.into_iter().sum(),
            is_early,
            start_ms: start_ms.max(0.0),
            end_ms: idle_time_ms.max(0.0),
        });
    }

    /// Removes the next preferred merger of the region of `node`.
    fn take_preferred_merger(&mut self, node: NodeIndex) -> Option<NodeIndex> {
        let regions = self.latency.regions();
        let index = (self.preferred_mergers.iter())
            .rposition(|merger| regions.get_region(*merger) == regions.get_region(node))?;
        Some(self.preferred_mergers.remove(index))
    }

    /// Places a merge on a preferred merger, or on the prover of the child with which it can start
    /// first: usually the last one, whose proof then needs no hop and no verification. A tie spares
    /// the root prover. The prover of another child is the backup.
    fn place_merge(&mut self, child_indexes: &mut [usize]) -> Option<()> {
        child_indexes.sort_by_key(|index| self.positions[*index].end_ms as u64);
        let preferred_node = self
            .take_preferred_merger(self.positions[*child_indexes.last()?].node)
            .filter(|node| !self.latency.uplinks().is_slow(*node));
        let children = child_indexes.iter().map(|index| &self.positions[*index]);
        let shape = (children.clone().map(|child| make_parent_shape(child.shape)))
            .reduce(combine_shapes)
            .filter(|shape| shape.children > 1 && self.workload.cost.is_within_limit(*shape))?;
        let mut nodes = self.list_mergers(children.clone()).into_iter();
        let tree = &*self;
        let iter_arrivals = |node: NodeIndex| {
            let remote_count = children.clone().filter(|child| child.node != node).count();
            let reception_ms =
                tree.latency.predict_proof_reception_ms(remote_count, shape.depth - 1);
            (children.clone()).map(move |child| {
                child.end_ms + tree.predict_delivery_ms(child.node, node, PROOF_BYTES, reception_ms)
            })
        };
        let predict_start = |node: NodeIndex| {
            (node, iter_arrivals(node).fold(self.idle_times_ms[node.to_usize()], f64::max))
        };
        let earliest = nodes.clone().map(predict_start).min_by_key(|(node, start_ms)| {
            (*start_ms as u64, self.workload.provers.first() == Some(node))
        })?;
        let (node, start_ms) = (preferred_node.map(predict_start))
            .filter(|(_, start_ms)| *start_ms <= earliest.1 + MAX_PREFERENCE_DELAY_MS)
            .unwrap_or(earliest);
        let inputs = std::iter::zip(&*child_indexes, iter_arrivals(node))
            .map(|(index, arrival_ms)| PlannedInput { source: Source::Child(*index), arrival_ms });
        let merge = Position {
            node,
            backup: nodes.find(|other| *other != node),
            output: Output::Broadcast,
            inputs: inputs.collect(),
            shape,
            stake: children.map(|child| child.stake).sum(),
            is_early: false,
            start_ms,
            end_ms: start_ms + self.workload.cost.estimate_ms(shape),
        };
        let position_index = self.positions.len();
        for (input_index, index) in child_indexes.iter().enumerate() {
            self.positions[*index].output = Output::Parent(Route { position_index, input_index });
        }
        self.idle_times_ms[node.to_usize()] = merge.end_ms;
        self.positions.push(merge);
        Some(())
    }

    fn predict_delivery_ms(
        &self,
        sender: NodeIndex,
        node: NodeIndex,
        byte_count: usize,
        reception_ms: f64,
    ) -> f64 {
        if sender == node {
            return 0.0;
        }
        self.latency.predict_slow_upload_ms(sender, byte_count)
            + self.latency.get_hop_ms(sender, node)
            + reception_ms
    }

    /// The provers of `children` that may merge them, last first. If all have slow uplinks, the
    /// other prover that is idle first.
    fn list_mergers<'b>(
        &self,
        children: impl DoubleEndedIterator<Item = &'b Position>,
    ) -> Vec<NodeIndex> {
        let is_slow = |node: &NodeIndex| self.latency.uplinks().is_slow(*node);
        let mut nodes =
            Vec::from_iter(children.rev().map(|child| child.node).filter(|node| !is_slow(node)));
        if nodes.is_empty() {
            let get_rank =
                |node: &NodeIndex| (is_slow(node), self.idle_times_ms[node.to_usize()] as i64);
            nodes.extend(self.workload.provers.iter().copied().min_by_key(get_rank));
        }
        nodes
    }
}
