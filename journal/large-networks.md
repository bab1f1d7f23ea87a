# The slot at 256 to 1,000 nodes

**[R]** was measured on real processes, **[S]** in the simulator with its CPU model, and **[P]** in a
prototype's simulator, each once. Times are medians in ms after the slot's start.

## Problem

At 6266c6c, `validators-65536` had a p99 of 10.9 s on 256 real nodes, and the simulator predicted 7.35.

| [R] 65,536 validators, 256 nodes of four cores | Voted | Justified | Confirm votes | Final | p99, s | Cores |
|---|--:|--:|--:|--:|--:|--:|
| 6266c6c | 260 | 2,527 | 2,700 | 4,341 | 10.88 | 1.33 |
| The prototype of changes 1 to 7 | 114 | 1,984 | 2,152 | 3,606 | 7.83 | 1.63 |
| All changes here, and payment relays | 80 | 1,872 | 2,003 | 3,304 | **7.47** | 2.07 |

The machines were half idle, yet a node's threads waited 1.3 s each second for a core, because all work
comes at once. And a confirm round that started after 3,224 ms was dropped, which cost its block 2.4 s
and set the p99.

The price is CPU and bytes. In the last run the verifiers took 1.20 cores, the prover 0.31, the network
threads 0.19, payments 0.25 and the replica 0.024. The machines were 66% busy, and 71% in the burst.
A finality proof has about 95 pieces instead of 43. `vote_piece_limit` and `confirm_piece_limit` trade
that back.

## The prototype's changes

| | Change | [P] Own gain at p99, s | At 512 nodes with 4,096 validators |
|--:|---|--:|--:|
| 1 | Only backups probe the proposer. Every node did, every 200 ms. | 0.23 | 1.04 |
| 2 | One merge level. The limit of 16 pieces had forced a second. | 0.27 | |
| 3 | Verifiers run below the network threads and the prover | 0.34 | 0.04 |
| 4 | The sealed leaf starts when the first proposer's block arrives | 0.25 | |
| 5 | A slow prover's votes go to the reserve. Spread over the other leaves, they made all wait for the release. | 1.38 with one | |
| 6 | Confirm jobs may end 900 ms after the slot | 0.81 with one | |
| 7 | R6 waits for more reports and keeps an open challenge; a new finalized round goes to 24 peers; timeouts grow with the node count | | 0.07 for the first |

Without 2, change 6 delayed the next slot by 1 s. Its mergers now come from a few whole subtrees of the
vote round, so the next quorum can omit them. We first applied 6 at every size. Where raw votes can
replace a tree, they are faster than a late job, so those networks kept the old deadline.

## Verifiers that never idle

With 64 equal merges, a node's verifiers idle for 770 ms and then need over 450 for 43 proofs. Pairs end
282 ms sooner than merges of four, and triples 141 ms. So the top level has as many of each as three
quarters of the cores verify in that time. The planner predicts 1,139 ms for the confirm round instead
of 1,263.

A confirm round may also end on leaves, which fill the first 457 ms. The prototype had rejected that
(+1.5 s), and our first attempt gained little too:

| [S] 3,000 tx/s | Merges of four start | Final |
|---|--:|--:|
| No direct leaves | not recorded | 3,303 |
| Direct leaves, sent at the release | 2,270 | 3,236 |
| **Sent 120 ms later, with at most two proofs queued for the verifiers** | 2,154 | **3,127** |

The leaves had overtaken the mergers' inputs on every link and in every verifier queue.

An extra piece that arrives in idle time costs a third of the usual penalty in the planner's score. A
first version discounted all early pieces, and so chose a slower tree for 16,384 validators on 32 nodes.

## The cut

With 30% of stake cut off, 95% of the remaining votes are needed. Three kinds of traffic then grew with
the square of the node count.

| Before | Now |
|---|---|
| Each host that lost its prover broadcast its four raw votes and announced them to every node. A prover that shed its job did so for each of its 64 inputs. | Small hosts send to 2 collectors in one of 16 groups, then to 4 and 8 more. A collector broadcasts one list. |
| Each host announced the piece with its votes to every node | About six of a piece's hosts tell each node |
| Each node sent evidence of equivocation to every node | Evidence follows the proposal's echo |

With all provers of 600 nodes withholding, the certificate had 408 pieces, each a broadcast with 599
announcements. It now has at most 32, and the mean node sends 193 packets in that slot.

Collectors concatenate and do not prove. A proof would take 480 ms and need a deadline, a backup and a
fallback of its own, while a list of 256 votes crosses three relay levels in about 120 ms. Every vote in
a list still pays its size and its verification. A collector keeps the votes that another broadcast
claims, since a false claim would otherwise suppress them.

Large certificates had one more loop. A node that verified more slowly than a peer pulled the same 15
to 37 MB again. It now pulls nothing while its own pieces claim a quorum. [S] At 262,144 validators,
that and the two changes for direct leaves took certificate traffic from 15 to 5 MB for each node and slot.

## Results

One run each. The simulator samples only 60 to 1,500 payments at these sizes, so its p99 is rough. A
*short* run has 20 to 32 s of load, with the burst and a cut of 12 to 16 s.

| Validators / nodes | | p99 before the fault, s | p99 of the run, s | Lag | Verdict |
|---|---|--:|--:|--:|---|
| 65,536 / 256 | [R] | | 7.47 | 2 | passed |
| | [S] | | 7.35 | 1 | passed |
| the same in five sites | [S] | | 7.56 | 1 | passed |
| 4,096 / 512 | [R] | 7.09 | 10.84 | 2 | passed; the target of 8.5 s is missed |
| | [S] | 6.72 | 8.08 | 2 | passed |
| 4,096 / 1,000 | [S] short | | 13.3 | 3 | passed |
| | [S] 136 s | 7.39 | 35.8 | **9** | **failed** |
| 262,144 / 496 | [S] short | 9.79 | 11.6 | 3 | passed |
| 262,144 / 1,000 | [S] short | | 13.9 | 3 | passed; the target of 13 s is missed |

At 6266c6c, half of the payments on 512 nodes were never finalized. Now all 570,000 are. The slot after
the cut sets the p99: its votes were signed at 2,073 ms and justified it at 3,502, too late for a
confirm round. The simulator's median finality is 3% early at 256 nodes and 8% at 512, but it
underestimates a cut.

**1,000 nodes do not survive the cut yet**, and the short run hid that. The slot of the cut is justified
at 3,639 ms. The next vote needs 95% of the remaining nodes to hold that lock (R6), and comes at 2,081.
That leaves no time for merges, so the round falls back and ends after its slot, and the next vote is
later still. In the short run the burst ended first. In the long one no block was finalized for six
slots. We suspect the few nodes that must pull a large certificate and verify it on busy cores, but did
not trace them.

## The replica's work

A signer set had one bit for each validator, so each copy or difference of a piece of 262 signers among
262,144 touched up to 4,096 words. `Bitfield` now stores only the words between its lowest and highest
index: 5 for that piece. A list of occupied words would also cover scattered signers, but makes
`contains` a search for every set of nodes. Merges join hosts with nearby indexes, so a window is
enough. The encoding is unchanged. The gain was not timed by itself.

## What failed, and what is left

- [P] Fewer and larger pieces: +0.3 s. Dropping announcements failed too. Justifying on leaves gains
  0.5 s at 512 nodes, but gives up recursion, so it stays a fallback.
- [S] At 262,144 validators on 1,000 nodes the best confirm tree has two levels, and the second starts
  after the slot's end. With it, the next slot was justified only at 4,101.
  Such a round is not run, so the next slot finalizes.
- [S] R6 takes 640 ms at 1,000 nodes on two cores: three messages to and from each peer. Two would do if
  the second listed the reports that its sender had seen, since intervals that overlap pairwise share an
  instant. That changes the rule and needs a clique of a quorum, and was not built.
- Simulating 262,144 validators on 1,000 nodes exhausted 32 GB after about ten slots.
- The planner takes about three times as long as before, on the replica's thread, whenever the roster changes.

## 1,000 nodes at 58ab8a9

One unweighted simulation of `nodes-1000-validators-4096.toml`, with two cores and shortened to 96 s, keeps every promise:
lag 2, and a p99 of 6.86 s before the cut and 8.46 s over the run. 353a9c9 had lag 7, 7.6 s and 26.6 s. There are no digests
yet. The leases, retries without a broadcast, the budget of signature checks and subscriptions were not measured
separately, and the simulator's charge for relayed batches was corrected in between. The run ends 7 s after the cut begins,
and samples 216 payments, so its p99 is rough. No root proof met its deadline.
