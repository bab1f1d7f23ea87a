# Making the simulator find forks

**Problem.** Tens of thousands of random scenarios had no safety violation, and yet commit 353a9c9 could fork in two ways: [a replaced directory](bug-replaced-process-counts-as-intact.md) and [wiped joining nodes](bug-joiners-ready-in-old-epoch.md). Testers and reviews (models) found both. The simulator could not have:

- It ran one process for each node, and had its own start-up sequence, without the checks of the audit log and of a superseded directory.
- Its generator kept all disk losses and all large clock errors inside one minority, although the fault model allows any number of flagged losses.
- Its faults were independent. A fork needs three or four on disjoint sets, at matching times.

## Two processes

| Option | Result |
|---|---|
| Switch a node between two saved processes | Rejected by reasoning: the two never run at once. |
| A second *machine* for each node | Built. Links, uplinks and faults name machines; packets and the upload scheduler name nodes. The boot id guard of the real transport decides which machine has a peer's session. |

No fault targets the second machine. So a partition of the node splits its two processes, and a pause or kill makes the first one a replaced process or directory. That needs no new syntax for targets. Runs without a `duplicate` have no second machines, and cost the same.

As a control, the two processes of one node of three do sign conflicting votes, and those of one node of four do not.

## One start-up sequence

`slotfin-core` now has it as three types, one for each stage. A single function did not fit: the node binds its ports before the first write, and starts its API before the slow steps. The simulator keeps the last audited vote of each machine, and so runs the detection of rollbacks at every start. It also checks that no kill or power loss sets the flag.

## The generator

One seed in eight draws roles instead of faults: *stale* nodes miss a part of the chain, *informed* ones go away as those return, *flagged* ones lose their disks, and *faulty* ones, below a third, roll back unmarked, lie or return as a replaced process. In 60% the returning nodes' clocks make the old chain look current. For the second fork, the stale nodes are the old set's quorum, and stop within 800 ms around the confirm round of the terminal block.

The drawn files were run on the release build of 353a9c9, which has neither fix. It cannot run those with a second process.

| Shape | Share of seeds 0 to 799, with and without `--changes` | Forks or conflicting votes on 353a9c9 |
|---|--:|--:|
| Roles, with a rollback or a liar | about 4% | 18 of 40 |
| Roles, with a replaced process | about 3% | not run |
| The old quorum stops at a handover | 3% | 1 of 50 |

So about one seed in 60 finds the first fork. The second needs the kill between one founder's finality and the others'. With leases that gap shrank to about 2 ms, and the regression test of 8 kill times passed even with L5's floor removed. The test and the generator now delay each stale node's links by 200 ms. Those delays add up between two stale nodes, and not toward the informed founder, which widens the gap to 300 ms. Without the floor, 3 of 16 kill times in steps of 100 ms then fork, and so do 3 of 40 drawn scenarios of this shape: about one seed in 200 with `--changes`.

A run whose flagged stake exceeds a third halts for good. Letting a simulated operator accept a checkpoint was rejected: that is an unmarked rollback beyond the fault model, so the run could then break safety legitimately. Such a run instead need not complete its payments and changes. Its answers are still compared with the chain, including the blocks whose every copy was wiped.

**First find.** One of the first 96 such runs showed a fault in the new leases. A node that had reported a false lock, and was honest again, blocked every recovery that needed it. Its false answer had the higher lock and its true ones the later slot, so none replaced it.

## The sweep after the leases

Release builds. The first 1,000 seeds of each kind and the joiners' sweep ran at commit a5ad2f9, and the others at 4eaa175. The target was 10,000 seeds; a busy machine allowed 4,250.

| Runs | Safety violations | Liveness violations |
|---|--:|--:|
| The joiners' scenario with 16 nodes, 601 kill times from 16 to 19 s | 0 | 0 |
| `--random --seeds 2000000..2002250` | 0 | 3 |
| `--random --changes --seeds 2000000..2002000` | 0 | 1 |

No failure follows a restart.

| Seed | Failure |
|---|---|
| 2001915, with and without `--changes` | Lag 4 at 4 s, with 3,584 validators on uplinks of 50 Mbit/s. Without `--changes` that is before the first fault, and 353a9c9 fails the same file. |
| 2001191 | Lag 4 for one sample, on 25 nodes with a liar and packet loss. Not traced. |
| 2001973 | One node has a clock lag of 7, 8 s after a flood, with slots of 2 s. 353a9c9 passes the same file. Not traced. |

The joiners' sweep is weaker than its size suggests: its step of 5 ms is wider than the gap that remains in that file. The smaller scenario with delays is the better test.

## 10,000 seeds at 58ab8a9

`--random --seeds 3000000..3005000`, with and without `--changes`, after back-pressure, subscriptions and the changes to
admission: no safety violation, and 9 liveness violations. 353a9c9 had 25 in 10,000, but with the earlier generator, and
with checkers that did not count flagged stake as absent.

| Seed | `--changes` | Slowest uplink, Mbit/s | Slot, s | Failure |
|---|---|--:|--:|---|
| 3002896 | no | 5 | 4 | The network has lag 7. |
| 3003880 | no | 20 | 4 | One node has clock lag 5. A smaller failing form is one kill and a later flood. |
| 3004550 | no | 10,000 | 2 | The network has lag 4 for 1 s, with loss, skew and a liar, and no restart. |
| 3001161 | yes | 25 | 4 | The network has lag 4 for 0.2 s. |
| 3002399 | yes | 1,000 | 2 | The network has lag 4 for 1.2 s, with skew, loss, liars and kills. |
| 3002576 | yes | 20 | 4 | One node has clock lag 5. |
| 3003891 | yes | 20 | 4 | One node has clock lag 5. |
| 3004170 | yes | 50 | 4 | One node has clock lag 4. |
| 3004778 | yes | 20 | 4 | The network has lag 4. A smaller failing form kills all nodes in a burst, between two changes, and two of them again. |

### The causes of those nine

Each was traced at 0dbdeb2, and its scenario ran under the seeds 1 to 10. None waits for a recovery or a lease. A restart contributes to some, by what the node missed or forgot.

| Seed | Fails of 10 | Cause | A restart? | Since |
|---|--:|---|---|---|
| 3004550 | 2 | No quorum holds the flooders' batches, and the next blocks extend the missing ones. | No | [Fixed](missing-batches.md): 0 of 9 |
| 3002399 | 3 | The same: three slots in a row have no block that a quorum imports. | All nodes restart three slots earlier, and finalize once before it. | 0 of 8 |
| 3004778 | 7 | The same, in a burst at 20 Mbit/s. | No: five slots earlier | 5 of 8; the traced one is now a lagging node |
| 3002576 | 3 | Two nodes are a quorum, and finalize a burst faster than their uplinks spread it. The others need several state downloads in a row. | No | Open |
| 3003880 | 1 | The same for a node that returns from a rollback and has flooded: four state downloads, each overtaken. | Yes: it returns behind | Open |
| 3003891 | 0 | The same after a handover, with seven joining nodes downloading too. | Three nodes roll back just before it | Open |
| 3004170 | 4 | Three nodes of little stake lack the batches of a terminal block, beside six joining nodes. | No | Open |
| 3001161 | 2 | The largest node is paused during its initial probe, and has no measured rate for ten slots. Its proofs share the link with its answers to six joining nodes, and a bare quorum needs them. | Yes: the rate is forgotten | Open: 2 of 8 |
| 3002896 | 3 | The uplinks of a needed majority fall from 1,000 to 5 Mbit/s in one step. The next round takes 8 s, and the one after it 19. Its frames were not traced. | No | Open: 2 of 8 |

Four of the nine are thus a node outside the quorum that catches up too slowly, as in `slow-catch-up`. There, three nodes download differences to different heights, all from the one
holder, whose link is busy for four slots; each difference ends one block below its target, and is overtaken. The bytes would fit if they passed one difference on to each other. That is the next thing to build.

## 8,000 seeds at 14f0e6e and shortly before

None violated safety. 11 exceeded the lag limit, which is no better than the 9 of 10,000 above, and far from the target of 5 in 20,000. They were [traced later](catch-up-on-slow-links.md).

| Seeds | Flags | Failing |
|---|---|---|
| 4000000..4001500, before the lock's mirror | | 4000460 |
| 4001500..4003000, likewise | `--changes` | 4001880 |
| 4020000..4022500 | | 4021214, 4021563, 4021624, 4021638, 4022001, 4022366, 4022383 |
| 4022500..4025000 | `--changes` | 4022637, 4022753 |

Of the last nine, seven also fail at 0dbdeb2, and seven have uplinks of at most 50 Mbit/s. 4021214, 4021638 and 4022753 reach a lag of 11 to 14 on 20 or 25 Mbit/s, each with a rollback. 1,900 more seeds with transactions found [one further fault](bug-large-transaction-starved.md).

## 6,000 seeds at f5cdae3

None violated safety. Three exceeded the lag limit. That is 10 in 20,000, against 28 before [the work on catching up](catch-up-on-slow-links.md) and a target of 5.

| Seeds | Flags | Failing |
|---|---|---|
| 5000000..5003000 | | 5000211: one node, clock lag 5 |
| 5010000..5012000 | `--changes` | 5010448: one node, lag 4. 5011874: the network, lag 29 |
| 5020000..5021000 | `--changes --transactions` | |

5011874 also fails at 23796ab. After a burst of 45,000 tx/s on uplinks of 20 Mbit/s, kills and rollbacks leave one node with the last five blocks. When it returns, the eight others need 72 s to get those blocks, and then sign at once. We did not trace its bytes, or the other two seeds.

## 20,000 seeds at cb8c2c2

The seeds are 6000000..6010000, and 6010000..6020000 with `--changes`. **None violated safety. Eleven failed liveness,** against 50 at 353a9c9 and a target of 5. Nine of them also fail at 0ebc288. We did not trace their causes.

| Seed | Mbit/s | Failure |
|---|--:|---|
| 6001619 | 20 | Recovery after 4.05 slots, and late payments; 19 slots at 0ebc288 |
| 6003918 | 25 | The network, lag 15 |
| 6004707 | 20 | A payment was final 2.7 s after its limit; passes at 0ebc288 |
| 6006739 | 100 | One node, clock lag 11 |
| 6008496 | 25 | The network, lag 23 |
| 6010981 | 25 | Several nodes, lag 4 for 0.2 s |
| 6011892 | 25 | The network, lag 5 |
| 6012700 | 1,000 | One node, clock lag 4 |
| 6017543 | 10,000 | The network, lag 4 for 0.6 s |
| 6017944 | 25 | The network, lag 6 |
| 6019410 | 25 | One node, clock lag 4 for 0.2 s; passes at 0ebc288 |

6001619, 6003918 and 6011892 pass without their kills, wipes and rollbacks, so restarts still contribute to failures.
