# Honest blocks that seem to omit payments after a cut

**Problem.** In real runs of 256 and 1,000 nodes with 30% of stake cut off, some of the first slots after the cut were validated early and yet voted on about a second late. That fits a few voters that pass over
the block for an omission, and a quorum that needs them. The nodes log no such verdict, so for those runs the cause is inferred.

A simulation with a temporary log showed it: 200 nodes at 9,000 tx/s, one payment in 8, and the same cut. 16 of about 140 voters passed over an honest block of 4,064 payments, each for at most two
payments. Their samples had shown a quorum 755 ms before the slot, while the proposer held the batches and excluded them by its own sample.

**Cause.** Above 32 members, a batch counts as held by a quorum once two thirds of at least six recent reporters hold it. All reporters are reachable, so with 30% cut off that is 47% of stake, and
the sample is noisy. Among thousands of batches, some voter overestimates one that the proposer lacks or doubts. With stake to spare that costs nothing.

| Option | |
|---|---|
| Scale the poll by the reachable stake | Six of six reporters still hold a batch of 70% of the nodes with a probability of 12%. Blocks, send windows and settling depend on the same estimate. |
| A longer margin | It weakens the rule in a healthy network, and does not cover a proposer that excludes a batch. |
| No verdict while much stake is unreachable | An empty block would pass. |
| **While over a sixth of stake is unreachable, require more omitted payments than the block holds** | Chosen. Empty blocks are still passed over. Healthy networks, and those of up to 32 members, do not change. |

**Result.** That simulation, one of three, had a slot whose vote came at 1,030 ms. With the change, the same slot and proposer would have had 13 such voters, and the run's latest vote came at 455 ms.
Other changes and a higher cost model lie between the two runs. In eight seeds with the change, 18 verdicts in two slots were false under the old rule, each for at most four payments, and the new rule tolerated all.
One of those two runs still had a vote at 685 ms, which is not traced. None of the verdicts was in the first slot after the cut, so the simulations do not show that voters notice the cut by then. It has not run on real nodes.

**Cost.** In that state a faulty proposer can delay up to half of the payments until the next honest proposer's slot. The rule applies only once a voter has noticed the unreachable stake.
