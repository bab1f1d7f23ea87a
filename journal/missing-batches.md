# Blocks that name payments which voters lack

**Problem.** This was a quarter of the failing random seeds, and [four earlier fixes](pacemaker.md#smaller-variants-that-failed-too) had gained nothing. The next idea was to
propose only batches that a quorum holds.

## What the traces showed

Seed 3004550 has nine nodes on fast links. Two flood, and two others have returned from a partition.

1. **Each batch had a quorum, and the block had none.** Five honest nodes and the batch's flooder are six holders. The two flooders lacked each other's batches, so only five nodes could import the block.
   The idea above would have changed nothing.
2. **The next slot inherited the failure.** Proposers built on their heads, which were blocks of the failed slot. Small blocks then took seconds to import, for their parents.
3. **An available block does not rescue the slot.** One backup's block was imported by all nodes within 30 ms. The five stayed with theirs, as the pre-vote must: it may have had a quorum.

So the proposer has to choose a block and a parent that one quorum holds.

## The rules

| Rule | Reason |
|---|---|
| From the reports, a node finds the quorum that lacks the fewest payments. A block holds a limited amount of what that quorum lacks. | Up to a third of stake cannot throttle blocks by not reporting. |
| A batch counts as lacking after the repair delay, and at once if one of those voters is over the limit. | Healthy networks are unaffected. The first version waited 1.5 s, in which a flood fills a block. |
| The limit is what the typical uplink sends to those voters in half an interval, and at most 4,096 payments. | The proposer serves them all. |
| After a failed slot, all reachable members count, and voters accept omissions. | Liars can claim to hold everything. Views differ during a repair, and a false omission starts the backups. |
| After a contested pre-vote, the parent is the lock's block. | Finding 2 |

A due batch that a quorum holds is exempt in a normal slot, and an expiring one always: a late acknowledged payment is a broken promise too. The first version exempted every due batch, and
`slow-uplinks-burst-with-faults` then lost a slot to 18,000 payments that two of four nodes held. These rules replace the earlier one for stalls on limited uplinks.
The price is that a faulty proposer may omit payments in the slot after a failed one. Above 32 nodes, reports are sampled, so only the last two rules apply.

## Results

Failing seeds in the simulator. The later columns include the [corrected estimate](back-pressure.md#the-estimate-stayed-too-high) or its first version, and the rules were not measured singly.

| Scenario | Before, of 10 | With a delay of 1.5 s, of 6 | Final rules |
|---|--:|--:|--:|
| 3004550 | 2 | 0 | 0 of 9 |
| 3002399 | 3 | 2 | 0 of 8 |
| `conflicting-batches` | 2 | 2 | 5 of 20; the network in 1 |
| `burst-at-handover` | 1 | | 3 of 20 |
| 3004778 | 7 | 2 | 5 of 8 |
| 3002576 | 3 | 2 | |
| 3004170 | 4 | 4 | |
| `proposal-overload` | 10 | 6 | 2 of 6; the network in none |

**Only the last row is significant,** and the scenarios with bursts at 20 Mbit/s gain nothing. One run each of `burst-at-handover` and `conflicting-batches` finalized acknowledged
payments up to 3.3 s late, after small blocks and a failed slot; the limits may be the cause, and ten earlier seeds of each had no such run. What changed in the traces is the kind of failure. In one failing seed of each of the last four rows, the first violation is now that of a node
outside the quorum, and not of the network. That is [another cause](simulated-forks.md#the-causes-of-those-nine), which no choice of a block removes without letting a minority throttle the chain.

**Tests.** `batches_with_different_quorums_do_not_make_one_block`, `a_lagging_minority_limits_only_the_block_after_a_failed_slot`.
