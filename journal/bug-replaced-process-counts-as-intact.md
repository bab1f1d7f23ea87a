# A replaced process and a wiped node reversed finalized payments

**Found by** a tester of [the leases](bug-restarted-peers-accept-replaced-process.md) (a model), on real processes. It is older than they are.

**Symptom.** On four equal nodes:

1. Kill node 0, and set its `data_dir` and `audit_log` aside by a rename. Start it on an empty directory, as its replacement.
2. Kill node 3, and finalize a payment with nodes 0, 1 and 2.
3. Kill nodes 0, 1 and 2, and wipe node 2. Give node 0 its old files back.
4. Start nodes 0, 2 and 3.

They finalize another block at the payment's height, and the payment is `unknown` (2 of 2 runs of 56adabe). With `mark-restored` on node 0 before step 4, they halt with `data_loss` until node 1 returns, and the payment stays finalized. In the lease model, a replaced process that still runs can likewise recover beside a wiped peer, and surround a vote of its replacement.

**Cause.** R7 lets nodes with the `data_loss` flag fill its quorum, if over a third of stake has no flag. The old directory has none, although it lacks the replacement's locks. It is an [unmarked rollback](bug-undetected-restore.md), and with the wiped node half of the stake has lost data.

**First attempt: recover only from a quorum of intact stake** (a637ec5, removed by ffed126). The steps above then end in a halt instead of a fork. But:

- A tester (a model) halted two networks that had lost no disk, until `accept-checkpoint`: by the first start of one node of four beside a crashed one, and by moving a node with 40% of stake as a copy of its directory. Both resume by themselves under R7.
- Two lost disks of four, or one of two, also needed an operator. Two tests on real processes failed for that, and two simulated scenarios resumed late or never.
- Both liveness checkers had been loosened to exempt a wiped node beside an absent one, and three tests had been changed to expect a halt.

**Why no fix is free.** In step 4, nodes 0, 2 and 3 have the same files and messages as in a run without a replacement, in which node 1 is down and node 2 is wiped. A rule that resumes in that run forks in this one. So every fix halts some run that resumes today. Step 1 does not help to tell them apart if node 3 misses it.

| Other option | Result |
|---|---|
| The intact quorum, but over a third suffices once all nodes answer | Built. It spares the operator after two lost disks of four. But it forks if nodes 1 and 2 are both wiped. |
| Peers store each node's latest directory, and refuse earlier ones | By reasoning, no fix alone: node 3 can miss the replacement, and node 2 loses the record. |
| Only processes with unbroken leases count as intact | By reasoning, nodes 0 and 3 keep each other's leases if they are cut off together. |

**Fix.** The first attempt, restored: R7 needs a quorum of *intact* answers. A node is intact if it has no flag, or has recovered in the current epoch. What changed is the judgment of its cost. Every run that it halts has flagged, absent and lying stake above a third, which is beyond what the network promises to survive, and a halt can be ended while a reversed payment cannot. It also makes flagged losses unlimited beside liars and unmarked rollbacks; before, they were unlimited only alone.

The objections to the first attempt were met like this:

| Objection | Answer |
|---|---|
| A new network did not start beside a crashed node. | It does if its nodes have accepted genesis, which the manual asks of each. |
| A node with over a third of stake, or one of two, halts the chain when it is moved by copying or wiped. | That remains. The runbook names the case, and `accept-checkpoint` ends it. A command that clears a copy's flag ahead of time was rejected: machine images and restore scripts would repeat it. |
| The checkers were loosened. | They now leave out only the *stake* of a flagged node, and only from an injected loss until it reports its recovery. The node stays a member of the connected side, so it must still be `ready` within 10 slots. A run whose faulty stake is at most a third has a quorum without it, and is checked as before. |

Two other rules for the checkers were rejected by reasoning. A fixed recovery time needs no report from the node, but must be the worst case, and exempts every faster recovery for the difference. Ending at `ready` exempts the slots in which the node already votes, and would excuse a chain that stalls in them for ever.

**Model.** The recovery model gained a mix of faults: any number of flagged losses, beside a liar or unmarked rollbacks below a third. The earlier rule forks in it on 4 nodes, and the intact quorum does not. One ablation lost its counterexample on 4 nodes: to ignore the node's own flag now needs a node with a third of stake, so it runs on 3.

**Tests.** `restores::a_replaced_directory_beside_a_wiped_node_does_not_reverse_a_finalized_payment` on real processes, and `a_wipe_while_a_third_of_stake_is_down_halts_the_chain_until_one_node_returns` in the simulator.
