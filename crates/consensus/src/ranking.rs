//! The stake-weighted order in which nodes may propose in a slot.

use rand_chacha::{
    ChaCha8Rng,
    rand_core::{RngCore, SeedableRng},
};
use slotfin_types::{ChainSpec, Hash, NodeIndex, Slot, hash_parts};

/// All nodes that host validators, best rank first: a weighted draw without replacement, in
/// integer arithmetic so that every platform agrees.
pub fn rank_proposers(spec: &ChainSpec, slot: Slot) -> Vec<NodeIndex> {
    let seed = hash_parts(&[b"slotfin/ranking/v1", &spec.chain_id.0, &slot.0.to_le_bytes()]);
    draw_ranking(spec, seed)
}

/// Another ranking for `slot`, which nobody knows before the block `lock_root` exists.
pub fn rerank_proposers(spec: &ChainSpec, slot: Slot, lock_root: Hash) -> Vec<NodeIndex> {
    draw_ranking(spec, hash_parts(&[b"slotfin/reranking/v1", &lock_root.0, &slot.0.to_le_bytes()]))
}

fn draw_ranking(spec: &ChainSpec, seed: Hash) -> Vec<NodeIndex> {
    let mut random = ChaCha8Rng::from_seed(seed.0);

    // A binary sum tree over the remaining stake, with node `i` at `first_leaf + i`.
    let first_leaf = spec.membership.node_count();
    let mut sums = vec![0; first_leaf];
    sums.extend(spec.membership.iter_nodes().map(|node| spec.membership.get_node_stake(node).0));
    for index in (1..first_leaf).rev() {
        sums[index] = sums[2 * index] + sums[2 * index + 1];
    }

    let mut ranking = Vec::with_capacity(first_leaf);
    while sums[1] > 0 {
        let mut offset = ((u128::from(random.next_u64()) * u128::from(sums[1])) >> 64) as u64;
        let mut index = 1;
        while index < first_leaf {
            index *= 2;
            if offset >= sums[index] {
                offset -= sums[index];
                index += 1;
            }
        }
        ranking.push(NodeIndex((index - first_leaf) as u32));
        let stake = sums[index];
        while index > 0 {
            sums[index] -= stake;
            index /= 2;
        }
    }
    ranking
}
