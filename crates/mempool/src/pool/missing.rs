//! Finds the batches that the voters of a block would have to fetch before they vote.
//!
//! A quorum for each batch is not enough: different batches can have different holders, and a block
//! needs one quorum that holds all of them.

use std::collections::BTreeSet;

use slotfin_types::{Bitfield, Membership, NodeIndex, Payment};

use super::Pool;
use crate::routes::is_direct_network;
use crate::store::Batch;
use crate::view::Eligibility;
use crate::wire::BatchName;

/// A voter verifies this fraction of a default block beside the jobs of consensus.
const FETCHED_BLOCK_DIVISOR: usize = 64;

/// The batches that some voters lack, and how much of them one block may hold.
#[derive(Default)]
pub(crate) struct MissingBatches {
    pub names: BTreeSet<BatchName>,
    /// The payments that a proposer's uplink sends to those voters in half an interval.
    pub max_payment_count: usize,
}

/// [`MissingBatches`] for two sets of voters.
#[derive(Default)]
pub(crate) struct VoterGaps {
    /// For the quorum that lacks the least. Batches that may be in transit do not count.
    pub best_quorum: MissingBatches,
    /// For all reachable members, because any third may be faulty.
    pub all_members: MissingBatches,
}

/// Removes the peers with the highest `missing_counts` from `peers`, while the rest and `node` are a quorum.
fn select_best_quorum(
    membership: &Membership,
    node: NodeIndex,
    mut peers: Bitfield,
    missing_counts: &[usize],
) -> Bitfield {
    let mut stake = membership.sum_node_stake(&peers) + membership.get_node_stake(node).0;
    let mut lagging_peers = Vec::from_iter(peers.iter().filter(|peer| missing_counts[*peer] > 0));
    lagging_peers.sort_by_key(|peer| std::cmp::Reverse(missing_counts[*peer]));
    for peer in lagging_peers {
        let remaining_stake = stake - membership.get_node_stake(NodeIndex(peer as u32)).0;
        if membership.is_quorum(remaining_stake) {
            stake = remaining_stake;
            peers.remove(peer);
        }
    }
    peers
}

impl Pool {
    /// With sampled reports the holders are unknown, so the result has only its limits.
    pub(super) fn find_voter_gaps(&self) -> VoterGaps {
        let membership = &self.spec.membership;
        let is_member = |peer: &usize| membership.get_node_stake(NodeIndex(*peer as u32)).0 > 0;
        let peers: Bitfield = self.routes.peers().iter().filter(is_member).collect();
        let timeout_ms = self.spec.clock.timing.batch_repair_delay_ms()
            + self.routes.uplinks().predict_proof_burst_ms();
        let is_overdue =
            |batch: &Batch| batch.status.arrival_ms + timeout_ms <= self.time.uptime_ms;
        let is_incomplete = |batch: &&Batch| {
            batch.eligibility != Eligibility::Excluded && !peers.is_subset(&batch.status.holders)
        };
        let batches = match is_direct_network(&self.spec) {
            true => Vec::from_iter(self.store.iter_retained().filter(is_incomplete)),
            false => Vec::new(),
        };
        let mut missing_counts = vec![0; membership.node_count()];
        // Peers do not report a batch in the slot of a block that holds it.
        let is_reported = |batch: &Batch| batch.proposed_slot.is_none_or(|slot| slot < self.slot);
        // Silence shows nothing, so a peer counts once it has reported any pending batch.
        let mut reporters = Bitfield::default();
        if !batches.is_empty() {
            self.store
                .iter_retained()
                .for_each(|batch| reporters.insert_all(&batch.status.holders));
        }
        let reporters = reporters.intersection(&peers);
        for batch in batches.iter().filter(|batch| is_overdue(batch) && is_reported(batch)) {
            for peer in reporters.difference(&batch.status.holders).iter() {
                missing_counts[peer] += batch.pending_count;
            }
        }
        let voters = select_best_quorum(membership, self.node, peers.clone(), &missing_counts);
        let lagging_voters: Bitfield =
            voters.iter().filter(|peer| missing_counts[*peer] > 0).collect();
        let max_payment_count = self.count_fetchable_payments(lagging_voters.len());
        // A voter with such a backlog will not receive the newer batches in time either.
        let is_congested = voters.iter().any(|peer| missing_counts[peer] > max_payment_count);
        let missing = batches.iter().filter(|batch| {
            (is_congested || is_overdue(batch)) && !lagging_voters.is_subset(&batch.status.holders)
        });
        VoterGaps {
            best_quorum: MissingBatches {
                names: missing.map(|batch| batch.get_name()).collect(),
                max_payment_count,
            },
            all_members: MissingBatches {
                names: batches.iter().map(|batch| batch.get_name()).collect(),
                max_payment_count: self.count_fetchable_payments(peers.len()),
            },
        }
    }

    fn count_fetchable_payments(&self, voter_count: usize) -> usize {
        let payment_scale =
            slotfin_types::Genesis::DEFAULT_MAX_BLOCK_PAYMENTS as usize / self.default_block_size;
        let upload_bytes = Payment::ENCODED_BYTES * payment_scale * voter_count.max(1);
        let fetch_ms = self.spec.clock.timing.interval_ms() as f64 / 2.0;
        let payment_count = fetch_ms / self.routes.uplinks().predict_transfer_ms(upload_bytes);
        (payment_count.ceil() as usize).min(self.default_block_size.div_ceil(FETCHED_BLOCK_DIVISOR))
    }
}
