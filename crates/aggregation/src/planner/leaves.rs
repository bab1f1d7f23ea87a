//! Cuts the hosts' votes into leaves. A leaf takes its prover's own votes first, because those
//! need no network hop; large hosts are split and small hosts are grouped.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use slotfin_types::NodeIndex;

/// Beyond this count, leaves are made larger instead of more numerous, while they have room: a
/// merge level costs more than a small leaf saves.
const MAX_SMALL_LEAF_COUNT: usize = 32;
/// The size below which a leaf counts as small.
const SMALL_LEAF_SIZE: usize = 100;

pub(super) struct Leaf {
    pub node: NodeIndex,
    /// Hosts, each with a range of its validators' ranks.
    pub segments: Vec<(NodeIndex, Range<usize>)>,
    pub vote_count: usize,
}

impl Leaf {
    /// Moves ranks of `host` from `unassigned` into the leaf, until it has `leaf_size` votes.
    fn take_votes(&mut self, host: NodeIndex, unassigned: &mut Range<usize>, leaf_size: usize) {
        let count = unassigned.len().min(leaf_size.saturating_sub(self.vote_count));
        if count > 0 {
            self.segments.push((host, unassigned.start..unassigned.start + count));
            self.vote_count += count;
            unassigned.start += count;
        }
    }
}

/// The layouts worth comparing for `host_counts` votes of each host, which must not all be 0.
pub(super) fn list_layouts(
    host_counts: &[usize],
    provers: &[NodeIndex],
    max_leaf_size: usize,
) -> Vec<Vec<Leaf>> {
    let vote_count: usize = host_counts.iter().sum();
    let largest_count = host_counts.iter().copied().max().unwrap_or(0).min(max_leaf_size);
    let mut provers = provers.to_vec();
    provers.sort_by_key(|node| (Reverse(host_counts[node.to_usize()]), *node));

    let min_count = vote_count.div_ceil(max_leaf_size);
    let max_count = min_count
        .next_multiple_of(provers.len())
        .min(MAX_SMALL_LEAF_COUNT.max(vote_count.div_ceil(SMALL_LEAF_SIZE)))
        .min(vote_count);
    let mut layouts = Vec::new();
    let mut leaf_count = max_count;
    while leaf_count >= min_count {
        let even_size = vote_count.div_ceil(leaf_count);
        for local_size in BTreeSet::from([even_size, even_size.max(largest_count)]) {
            let nodes = provers.iter().copied().cycle().take(leaf_count);
            layouts.push(assign_votes(host_counts, nodes, local_size, even_size));
        }
        leaf_count -= leaf_count.div_ceil(16);
    }
    layouts
}

/// Gives each of `nodes` a leaf with up to `local_size` of its own votes, then fills the leaves up
/// to `even_size` with the remaining votes.
fn assign_votes(
    host_counts: &[usize],
    nodes: impl Iterator<Item = NodeIndex>,
    local_size: usize,
    even_size: usize,
) -> Vec<Leaf> {
    let mut unassigned: Vec<_> = host_counts.iter().map(|count| 0..*count).collect();
    let mut leaves: Vec<_> =
        nodes.map(|node| Leaf { node, segments: Vec::new(), vote_count: 0 }).collect();
    for leaf in &mut leaves {
        leaf.take_votes(leaf.node, &mut unassigned[leaf.node.to_usize()], local_size);
    }
    let mut hosts = (0..).map(NodeIndex).zip(unassigned).peekable();
    for leaf in leaves.iter_mut().rev() {
        while let Some((host, ranks)) = hosts.peek_mut() {
            leaf.take_votes(*host, ranks, even_size);
            if hosts.next_if(|(_, ranks)| ranks.is_empty()).is_none() {
                break;
            }
        }
    }
    leaves.retain(|leaf| leaf.vote_count > 0);
    leaves
}
