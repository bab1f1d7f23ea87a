# Agreeing on the block before the expensive vote

All figures are simulated, with the `reference` profile. "3 / 13.3" is the worst lag in slots and the p99 in seconds.

## The problem

Cutting off each slot's proposer for under a second gave 11 / 44.6. Some nodes had its block when they voted and others had the backup's, and a slot has time to prove only one vote. Equivocators did the same, and had their empty block finalized. The [earlier cure](proposers-and-split-votes.md) was a list of waits, each added for one seed.

## Options

All columns but the last come from a prototype that was not committed.

| Case | No change | A delay before voting | Prototype pre-vote | As built (828c175) |
|---|---|---|---|---|
| `proposer-cuts.toml` | 11 / 44.6 | 3 / 13.3 | 1 / 5.9 | 1 / 5.93 |
| `equivocators-64.toml` | 3 / 28.0 | 2 / 13.0 | 1 / 5.8 | 1 / 5.78 |
| `equivocators-lossy.toml` | 5 / 22.5 | 2 / 12.7 | 1 / 9.1 | 1 / 7.40 |
| `regions.toml` | 1 / 6.29 | 1 / 6.55 | 1 / 6.34 | 1 / 6.35 |
| Splits in 1,200 random cut schedules | 45 | 30 | 0 | not repeated |

A delay only moves the moment at which a block can arrive at some nodes and not at others. The prototype also tried following commitments of over a third of stake instead of steps (2 splits in 1,200), and a deadline of 2,000 ms (4 / 17.8).

The built rule differs from the prototype in four ways:

- A message carries all of the sender's steps, so one message after a reconnection repairs any loss.
- A signer answers later steps once, with a final list. Repeating its root in each step would let one liar cause twelve all-to-all rounds.
- A node joins a step in which over a third of stake names one root.
- A banned proposer's block is adopted from step 0 only if it *may have had a quorum*, and not for a mere majority, which the empty twin can have.

## The gain of the pre-vote alone

The commits before and after it, `--payment-scale 300`, four seeds each:

| Scenario | Before: worst lag / mean p99 | After |
|---|---|---|
| `proposer-cuts.toml` | 11 / 38.8 | 1 / 5.92 |
| `proposer-cuts-masked.toml` | 9 / 27.5 | 1 / 5.93 |
| `equivocators-64.toml` | 3 / 23.7 | 1 / 5.77 |
| `equivocators-regions.toml` | 3 / 12.6 | 1 / 6.34 |
| `byzantine-equivocate.toml` | 3 / 16.7 | 1 / 5.69 |
| `equivocators-lossy.toml` | 5 / 15.3 | 1 / 9.00, and 12.7 in the worst seed |
| `loss.toml` | 2 / 8.26 | 1 / 6.39 |
| `customer.toml` | 1 / 5.676 | 1 / 5.678 |
| `regions.toml` | 1 / 6.288 | 1 / 6.342 |
| `delay.toml` | 1 / 6.120 | 1 / 6.181 |

In the worst lossy seed, a twin had its quorum before anyone saw the other one. With the later rule on omitted payments and early proving (e7a23e4), the worst of ten seeds is 6.5 s.

The cost is one hop, which early proving now hides, and one message for each peer and slot. At 200 nodes a node sends 1,595 control messages in a slot instead of 1,380. Counting one is a map update, and no step scans the peers. Pre-votes do not ride on statuses, because no status is due at that moment.

## Ablations

Two sets of 300 random schedules on seven nodes, at up to 300 ms RTT: short cuts of proposers, and faults of up to 7 s that remove the quorum. Mean p99 in milliseconds, at b840f83:

| Removed | Proposer cuts | Lost quorum |
|---|--:|--:|
| Nothing | 5,828 | 12,932 |
| Fetching a block from its pre-voters | 5,828 | 13,443 |
| Joining a later step | 5,830 | 13,014 |
| Echoes | 5,828 | 12,976 |
| Final lists | 5,829 | 12,934 |
| Waiting for a reported lock | 5,828 | 12,936 |

Random schedules are a weak test: the old rule also had no lag above 2 on them, unless the confirm round was off (lag 4 in 6 of 300, now none). The last two rules stay on other grounds. Without final lists, undecided nodes cannot hear a quorum once a third has signed. Without the wait, the prototype reached lag 12.

Two additions gained nothing and were dropped: waiting an interval for the certificate of an agreed previous slot, and building on its agreed block.

## Liars

A step has one message, so the rule tolerates crashes but not lies. Five liars of 16 can show one node a quorum for A, steer the other ten to B, and withhold their votes. They can do so only when honest nodes differ in step 0, which takes a lying proposer. Releasing a block selectively leaves them a window of a few hops, because of the echo. `false_prevote` opens one of 300 ms: it tells a third of the nodes that it cannot sign, so that they take the backup's block at once. It then splits nearly every slot that it leads. It needs dense traffic to react in time; at `--payment-scale 1000` it splits only half.

A commit phase would make all early signers agree. It was not built: it doubles the all-to-all messages in every slot, and liars could still keep the nodes undecided until the deadline and split them there.

`byzantine-false-prevote.toml` shortened to 300 s, so that each lost slot shows in the p99; `--payment-scale 40`, six seeds. The liars are the next five scheduled proposers.

| After a split | Late slots of 75 | Worst lag / mean p99 |
|---|--:|---|
| Nothing | 26.3 | 9 / 26.9 |
| The next slot votes for the earlier head | 18.5 | 3 / 13.2 |
| Demotion | 5.7 | 8 / 21.9 |
| Demotion, and that vote (828c175) | 5.5 | 3 / 12.3 |
| Demotion, and the lock's proposer leads next | 5.2 | 6 / 14.8 |
| The same, with the earlier head after a second split (6ae82e0) | 5.5 | 3 / 11.2 |
| Demotion, and a new ranking | 5.8 | 3 / 9.7 |
| **The same, with the earlier head after a second split (f44edff)** | 5.8 | 3 / 9.7 |

Demotion bounds the number of lost slots, and the other rules keep them apart. A vote for the earlier head includes no new payments, so it is now the second response. It changed nothing in these six seeds; it stays for the draws that pick two liars in a row. We expected the lock's proposer to be the safe choice, but it was a liar whenever the liars' first slot had succeeded.

Over the file's full 20 minutes (b7dd2bd), three seeds give a p99 of 7.2 to 8.5 s, and four sites at 120 ms RTT give 7.3 s. The other eight behaviors give 5.3 to 7.3 s, in one run each at `--payment-scale 1000`.

What remains: reputation is local. Liars that time a certificate to the deadline can make honest nodes disagree about a split, and a demoted liar at the top of a ranking can take the blame for the next one. A lying proposer can also vary its block to influence the new ranking. Reputation that is agreed on the chain would close the first two, at the price of a new header format. No behavior makes these attacks; [unit tests](bug-liars-delay-aggregation.md) show them.

## What the fault search found

With the pre-vote, the worst runs (10.1 to 11.4 s) lost slots for another reason. A restarted node was `ready` while R7 still made it skip its duties, so the search was free to stop the next node. An operator's rolling restart would do the same. `ready` now implies voting (ff4194d), and the worst p99 up to 200 ms RTT fell from 10.2 s to under 8 s.

Random seeds with 20 Mbit/s uplinks showed lagging nodes pulling every new certificate, ahead of the blocks that they lacked. They now pull nothing while a recent finalized block is downloading (e7a23e4). In seed 3623 the busiest node's answers fell from 101 MiB to 1 MiB. That fixed one of six such seeds. In the others, the remaining upload is proofs, batches and whole bodies.

## The rule as built

A pre-vote names a block that R1 allows.

1. A node names the best-ranked valid proposal once that proposer's turn has come, or its head if none arrives.
2. It signs as soon as a quorum names one block in one step. A healthy slot ends here, after one hop.
3. Otherwise, shortly after hearing a quorum, it takes another step. It names any block that may have had a quorum, and otherwise favors the most popular one. After two steps in which no block has over a third, or one from 1,600 ms on, it names the most popular one that R1 allows. A node that is behind joins any step in which over a third of stake names one block, which it fetches from those nodes.
4. At 2,800 ms, plus the [extension](../docs/protocol.md#late-rounds), it signs the block that over a third of stake names, or else its last choice, unless a quorum has pre-voted and no node is known to have signed.

If no node lies, all nodes that sign on a quorum sign the same block, whichever messages are late or lost. The one exception is a tie among exactly two thirds of stake.

A node with an outdated lock waits for the higher one that its peers report: for one interval, or until the deadline in 4 if over a third of stake reports it. A node that has verified a finality proof does no duties until it holds that block. The age of its head or lock alone never suppresses a duty.
