# Changing the validator set

## Problem

Nothing could change after genesis. No operator could join or leave, a leaked key stayed valid, and lost keys added up until the chain would halt. Every part of the node read one membership, and version 1 blocks, signatures and receipts had to stay as they were. [The manual](../docs/epochs.md) has the resulting rules.

## The model, and the drafts that it refutes

`testing/model/src/handover.rs` has one handover from nodes 0 to 3 to nodes 2 to 5. A quorum's votes, R6 and R7 are atomic, and any certificate can reach any node late. The invariants are no fork, no surround vote and no permanent halt. Each draft is a test.

| Draft | Result |
|---|---|
| R7 once, even in an epoch that has ended | A fork. Two nodes in turn are wiped and recover from stale nodes of the old set. |
| Leaving once a quorum *reports* the new epoch | A halt. The reporters hold the proof, and only the leaving nodes held the block. |
| An anchor that needs no witness | A halt. Its sole holder signs and loses the proof, and its watermarks then bar it from the old epoch. |
| Skipping R7 if the handover's slot is after the process's start | A surround vote. Stale nodes finalize the terminal block again in a later slot. |
| Retired keys left on wiped nodes | Epoch 0 is revived, and forks. |
| R7 in the new epoch with the proof but not the block | A halt. Nodes without the block recover from each other until its last holder is wiped. |

The first five were known from the design. The sixth was in the first implementation, which enters an epoch on the proof alone, and which 530 random seeds had not exposed.

| Bounds | States for each invariant | Result |
|---|--:|---|
| 4 slots, rival terminal blocks, one liar in both sets | 0.65 to 0.78 million | Clean |
| 2 slots, rival terminal blocks, unbounded disk losses | 8.3 to 9.5 million | Clean |
| 3 slots, one terminal block, unbounded disk losses | | Stopped after 8 CPU-minutes |

The first and the fourth draft need 3 slots with disk losses, so the model refutes them without showing that their replacement, R19, is clean at that bound.

The first model did not finish in 200 s. It recorded every node's signed sources and watermarks for all invariants at once. Checking one invariant at a time gave 1.3 million states for 3 slots with a liar. Sorting the interchangeable nodes, and giving non-members no locks, cut that to 0.09 million.

## Where the epoch lives

Three ways to give the code the right set were considered. Only the third was built.

- *Look up the set at each use.* About 300 uses in 70 files, and tallies, plans and pre-votes would hold rounds of two sets at once.
- *Restart the state machines at a handover.* A new process must repeat R7 and R9, which skips at least a slot, and the pool would lose its batches.
- *Make `ChainSpec` the chain in one epoch, and replace it.* Uses stay as they are. The replica replaces what counts stake and keeps what describes the process. Only the ledger, the chain and the key tables hold the list of all epochs.

This needs stable node indexes, so a removed node stays as an index without stake. Replica packets carry their epoch. Dropping all packets of another epoch would make peers unreachable at each handover and stop admission, so probes still get answers across epochs, and packets of the next epoch wait for it.

## Version 1 formats

| Format | How it stays |
|---|---|
| Votes, watermarks | The epoch is the upper half of a round. |
| Proposals, stored as evidence | The signed lock already names the epoch, so no field is added. |
| Headers, receipts | The change is one more leaf. A released verifier sees only a sibling hash. |
| Block files, snapshots | Only terminal blocks, and states from epoch 1 on, have more bytes. |

A terminal block without payments would have been simpler to store. It delays a slot's payments by 4 s, which is 2% of a 200 s run for each change, and so sets the p99.

A change is a difference, not a whole set: a validator takes 152 bytes, and receipts carry every change. Removing 16 of 64 nodes takes 64 bytes instead of 1.9 MB. Its id omits the signatures, so adding acceptances resends no keys. A voter rebuilds the terminal block from its own pending change, and has checked the proofs of possession before, on a background thread.

## Nodes that do not know their index or their peers

A wiped node knows only genesis, where neither its own rotated key nor its peers' keys appear. A refused handshake therefore passes one handover proof, which authenticates itself. The index could be a configuration key, but a wiped node would then need an operator. A mutable index would reach the signer, the pool and the relay trees. So the process executes itself again, once, before it has any duty.

## What simulation found

- **A leaving node signed batches with the wrong key**, because it had no identity in the new set. In one seed all staying nodes were reconnecting with rotated keys, refused the repaired copy, and an acknowledged payment took 28 s. A node now signs with its last identity, and pools accept those of the previous epoch.
- **Two recoveries in a row.** After a kill of all nodes, a terminal block is finalized by processes that are not `ready`, so they repeat R7. Finality resumed after 2.6 slots, but the next block was 5 slots after its parent. Proposers now hold a change back until their process has current finality. If the terminal block precedes the kill, the cost remains: skipping the second recovery is the fourth draft above.
- **Waiting for a proposal that cannot come.** With a terminal head, nodes voted only after the last proposer's turn, so the handover came at 3.2 s and the second recovery skipped the next slot too. They now name such a head at once.
- **Growth on 20 Mbit/s uplinks** failed 3 of 530 seeds. One of them fails likewise with ten nodes from genesis and no change, so these fleets are no longer drawn with changes.

A review found one more: the handover file is fsynced before the commit record, and a start did not resume the finalization. A power loss of all nodes between the two would have halted the chain. Kills at 42 points of a change had missed that window; a test now builds the state directly.

## Results

| Run | Result |
|---|---|
| `growth.toml`, simulated | p99 5,490 ms; 50 of 50 slots finalized in their slot; no payment refused or expired |
| `--random --changes`, seeds 0..4500 and 10000..14500 | No safety violation. 15 seeds exceed a time limit. |
| Those 15, after the early vote for a terminal head | 11 still do. |
| `--search --changes`, 12 seeds of 150 runs | No violation; lag 2 and p99 9.4 s at 300 ms RTT |

Of the 11, seeds 1552, 1619, 3462, 3904, 10862, 11254, 11303 and 12398 exceed the lag limit for at most 2.6 s in runs with kills. Seed 1619 recovers in 4.33 slots; the others resemble the two recoveries above, but were not traced. In 4131 an acknowledged payment is 1.6 s late, and in 4236 and 13071 one is in no finalized block. In 13071 the only node of the old set acknowledges it and leaves behind a link with 1.5 s of delay.

## Acknowledgements at a handover

In 13071 and 4131 the only node of the old set acknowledges a payment within a second before the handover that removes it. So while an accepted change is pending, an acknowledgement now needs enough holders in both sets. Joining nodes already received batches, and now send receipts. Above 256 nodes each set has its own sample, because the old sample contains no joining node. A change that is only approved does not count: its nodes may not be running, and every submission would get a 504.

| Scenario, with seeds 1 to 20 | Failures without the rule | With it |
|---|--:|--:|
| 13071, `holder-leaves-behind-delay.toml` | 19 | 0 |
| 4131, `holder-leaves-during-loss.toml` | 3 | 0 |

The rule does not cover a payment that was acknowledged before its entry node learned of the acceptance. That one relies on the old set's remaining blocks and on repair.

**Seed 4236 has another cause, which is not fixed.** Its payment is acknowledged 22 s after the handover, during a flood, by a node that restarted 7 s before. That node broadcast no batch in the preceding 900 ms, so it acknowledged a resubmission on an existing batch. Node 0 then proposed eight nearly empty blocks in a row without the payment. In a passing run of the scenario, node 0 drops thousands of payments from flooding origins. The likely cause is thus a batch of a flooding origin that is within its share at the restarted node, and above it at node 0. This is an inference: the seed stopped failing through other commits, with or without the new rule, before the batch was identified. The candidate fix is to acknowledge a resubmission only on the node's own batch, or on one that a quorum holds.

## One wait for two recoveries

Seeds 800233, 800392, 801087 and 801551 of 6266c6c had lag 4 to 33, and shrink to one cause. A quorum restarts before a terminal block is finalized. It waits 2 s and the rest of a slot for R7, finalizes that block, repeats R7 in the new epoch (R19), and waits again. The first new block then comes over 4 slots after the restart, and its parent is as old as the outage.

A recovery does two things. The exchange of locks prevents surround votes and forks; the model's first and fourth drafts show that it must be repeated. The wait prevents a second vote in a slot in which an earlier process may have signed. That needs only a time by which the earlier process was gone, read on a clock that R9 has confirmed:

- The earlier process ended before this one started, or it is a copy that is superseded when peers learn this process's boot id. Peers learn that from a session, in any epoch. A single recovery relies on the same: it completes once a quorum has answered.
- So the repeated wait counts from the later of the first completion and the time by which a quorum *of the new set* had answered, each peer under its current boot id.
- R9 must hold again, against the new set, when the recovery completes. A pause, a clock step or a skew discards the recorded times, and the whole wait applies.

The handover model has no clock and no wait, so this leaves its states and results unchanged, and it is no evidence for the argument. A later [model with a clock](safety-review-2.md) showed that the quorum's answers also need a common nonce.

The first version counted only from a completed recovery. In 800 fresh seeds, 900249 and 900742 then showed the same lag for restarted joiners, which have no recovery in the old epoch. For them the first completion is the first time that R9 holds. All are pinned in `scenarios/regressions/`, except 900249.

## Other pinned seeds

| Seed | Cause | Result |
|---|---|---|
| 21396 | Liars split two slots and withhold their leaves in the third. Its confirm round started 235 ms before the slot's end, and its fallback came after it. | After two slots without a certificate, the confirm round falls back within the slot. |
| 22207 | Liars sign conflicting batches, and two nodes fall behind. | It has passed since bodies are verified part by part. The cause was not traced. |
| 800812, 801144 | Packet loss and a flood, in one case with a third of stake down. In 800812 no confirm round of four slots in a row reached the node in time, and no handover was near. | They stopped failing through other changes; no rule was made for them. |

At 23527e4, 12 of seeds 800000..802000 exceed a time limit, against 21 on 6266c6c, and none violates safety. The seeds now draw other faults and more slow uplinks, so the counts are not strictly comparable. The redrawn 800812 is among the 12. In 800509 a quorum returns to an unfinalized terminal block on 25 Mbit/s uplinks with 200 ms round trips. Its confirm round ends in the next slot, so the new epoch's first block is still too late, and has lag 5 for a second.

## Corner cases of a handover

Without a confirm round for the terminal block, the next slot has no block. The planner's prediction for a new set includes
the time in which the largest node signs its votes, at 0.1 ms each, and sends them.

A change may stay as far beyond a limit as the current set is. Nodes do not vote for a block with such a change. A finalized block is not checked, because the planner differs between releases.

Handover proofs are never pruned, and only a smaller proof of the same header replaces one. A node that was wiped or has missed epochs gets them from any configured address or dialing peer, even if every identity has changed since. A replaced identity key gets those proofs and nothing else.

A process whose key is in no set that it knows starts as an observer. Whenever a pending change adds it, or a handover changes its index, it executes the running binary again under the same process id.

A receipt carries the handover proofs up to its epoch. One of epoch 0 has none, also in a terminal block.

A node that replaces its identity key reconnects to its peers at the handover. If a rival change has just displaced the joining nodes, the new set can lose the slot of its recovery, and the next one's block, and payments that are due in them expire. After an outage, an unfinalized terminal block delays the next block by a slot, or by two on slow uplinks, where that block can then exceed the lag limit for a moment.

While a node has an accepted change pending, its [acknowledgements](../docs/mempool.md#answers-to-a-submission) need holders in both the current and the next set, and one more slot until the expiry. While it reaches a quorum of the current set but at most a third of the new stake, it passes over terminal blocks, and for up to five blocks more until the batches that it has granted meanwhile are decided. A quorum's promise of that replaces the holders in the next set. A payment that it acknowledged earlier, and that is still pending, is handed over by its holders. A removed node reports `retirement.may_stop` once each such payment is finalized, or held by more than a third of the new stake. A change that lowers `max_block_payments` [waits](../docs/mempool.md#grants) up to five blocks for the backlog to fit.
