# A replaced process and a wiped node reversed finalized payments

**Found by** a tester of [the leases](bug-restarted-peers-accept-replaced-process.md) (a model), on real processes.

**Symptom.** The replacement of node 0 finalizes with nodes 1 and 2 while node 3 is down. It and node 1 stop, node 2 is wiped, and the original of node 0, or its old directory, returns with node 3. These three finalize another chain.

**Cause.** R7 let nodes with the `data_loss` flag fill its quorum, if over a third of stake had no flag. The intact nodes could then share a single node with the holders of a lock. That left no margin for a replaced process, an unmarked rollback or a liar.

**Fix.** The intact nodes must be a quorum by themselves. They share a third of stake with the holders of each witnessed lock, whatever the number of flagged losses. A flagged peer that has recovered counts as intact for a start too, and not only for a repeated recovery. Otherwise a restart before its first finality could halt a bare quorum.

**Cost.** If lost disks and absent nodes together exceed a third of stake, the network halts until enough intact nodes return, or operators accept a checkpoint. Before, it resumed by itself down to a third of intact stake. Within a third of faulty stake, a wiped node only waits for one more answer.

**Why no fix is free.** Nodes 0, 2 and 3 above have the same files and messages as in a run without a replacement, in which node 1 is down and node 2 is wiped. A rule that resumes in that run forks in this one, unless it forbids the earlier replacement beside the absent node 3. But that is the same state: one wiped node beside one that is down. So some such run must halt. We first concluded that no fix existed, because we took that recovery as required. It has half of the stake faulty, and a halt there is better than a fork.

| Other option | Result |
|---|---|
| Over a third of intact stake suffices once all nodes answer | Built. It spares the operator after two lost disks of four. But it forks if nodes 1 and 2 are both wiped, although the replacement may only be cut off. |
| Peers store each node's latest directory, and refuse earlier ones | By reasoning, no fix alone: node 3 can miss the replacement, and node 2 loses the record. |
| Only processes with unbroken leases count as intact | By reasoning, nodes 0 and 3 keep each other's leases if they are cut off together. |

**Changed tests.** Three tests required a recovery without an intact quorum. They now require the halt, and its end by one more intact node or acceptance: `a_node_restarts_while_exactly_a_third_of_stake_is_down` (its wiped case is `a_wiped_node_waits_for_an_intact_quorum_and_for_no_further_node`), `any_number_of_detected_rollbacks_waits_for_the_intact_nodes` and `a_restore_of_five_of_six_nodes_does_not_reverse_a_finalized_payment`. Both checkers count a wiped node's stake only after 2 slots beside an intact quorum.

**Tests.** `a_replaced_process_does_not_count_as_intact`, `a_replaced_disk_beside_wiped_nodes_reverses_no_finalized_block` in the simulator, and `DiskFaults::Replaced` in the recovery model.
