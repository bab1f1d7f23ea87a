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
| While over a sixth of stake is unreachable, require more omitted payments than the block holds | Chosen at first. Empty blocks are still passed over. Healthy networks, and those of up to 32 members, do not change. |

**Result.** That simulation, one of three, had a slot whose vote came at 1,030 ms. With the change, the same slot and proposer would have had 13 such voters, and the run's latest vote came at 455 ms.
Other changes and a higher cost model lie between the two runs. In eight seeds with the change, 18 verdicts in two slots were false under the old rule, each for at most four payments, and the new rule tolerated all.
One of those two runs still had a vote at 685 ms, which is not traced. None of the verdicts was in the first slot after the cut, so the simulations do not show that voters notice the cut by then. It has not run on real nodes.

**Cost.** In that state a faulty proposer could delay up to half of the payments until the next honest proposer's slot, and all of them behind dust. The rule applied only once a voter had noticed the unreachable stake, and so not beside relays that drop packets.

## The present rule

No estimate of the holders makes a proposer hold every batch, so some tolerance is needed in every state. It must not depend on anything that the proposer can add. `omissions.rs` uses three facts instead.

1. **Noise is new.** A proposer lacks a batch only until its repair. A block may therefore omit an eighth of the payments that are expected for the first time, and none that were expected a slot earlier.
2. **A flood has only its origins' stake.** The eighth is a mean over the origins by stake. A third of stake that floods raises the tolerance for the others to 19%.
3. **An honest full block has a structure,** whatever its proposer holds: due batches and half by stake, then the oldest. A voter requires the shares of a quarter of the block. It [cannot rely on the oldest](bug-faulty-origin-displaces-required-backlog.md).

**Late proposers.** On 140 real nodes, beside faulty relays and withholders, no voter passed over a block. With loss, pauses and a cut, four honest blocks were passed over, with median fractions of 0.13, 0.17, 0.37 and 0.99. The first split the vote, and its proposer was demoted. Those proposers were behind, and so presumably lacked the latest batches of all origins. A batch now counts in proportion to the time for which it has been expected, up to half a slot. That squares the fraction of a late proposer, and leaves 70% of that of a censor that omits whole origins. A tolerance of a quarter would instead have doubled what such a censor may omit. A proposer that is over about 1.2 s behind is still passed over, as it should be: its block would delay a third of the payments. In one simulation of five pauses of 28% of 140 nodes, the verdicts against honest blocks fell from 196 to none, with a largest fraction of 0.08. That run also had direct broadcasts, and a worse p99: 7.7 s against 7.3.

| Rejected | Why |
|---|---|
| A fraction of all expected payments | Dust that is broadcast in time is expected too. Eight times the load in dust excuses everything else. |
| A block is full if it holds half a limit of *expected* payments | The same. Also, members that flood a bare majority fill honest blocks with payments that voters do not expect. |
| The voter runs its own selection on the expected batches | The proposer has newer batches, which take the shares that the voter sees unused. |
| Weigh each poll by the reachable stake | Six of six reporters hold a batch of 89% of the nodes in half of the polls, and relays that drop packets make nobody unreachable. |

**What a censor can still do.** It can delay by one slot about a sixth of the new payments, or those of the last two seconds. With half a block of dust, it can also delay an origin's payments beyond its share until an honest proposer. If its dust has itself waited a slot, which needs a full or faulty block before, it can delay payments within the share by two slots. A real flood does the same.

**CPU time.** A voter looked up every expected payment of a block under half of its limit, and none of a larger one. It now looks up one secretly drawn payment of each batch, and all of the old batches that the block must hold.

The verdict is a local preference, like a demotion, so the model check covers it and no protocol version is needed.
