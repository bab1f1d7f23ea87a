# Tests of the leases on real processes

## Problem

The model check covers the state machine of the [leases](leases-with-floors.md), but not its integration: fsyncs, sessions, the `data_loss` flag, the operators' commands, clocks and the upgrade. These tests were model-run, by a model that wrote none of that code. It read the integration, and tried the likeliest faults on unchanged binaries.

Each node was a process on loopback. Unless a row says otherwise, networks had 4 nodes, 2 s slots and the `test` prover profile. Two networks shared 4 cores of a machine with a load average of 100 to 240, so the times are no benchmark.

**No run had a fork, a conflicting signature or a reversed payment.** One halted within the fault model, and one halt had a wrong diagnosis.

## Finds

### A wiped founder saved a slot far ahead

One node founded a chain, and a change added three equal ones. The founder was wiped, and started with a clock 1 h ahead, which was corrected about 3 s later. Until it fetched the handover, it was a quorum of the only set that it knew. So its clock was plausible (R9), and it fsynced an open slot an hour ahead. It then recovered with a first duty in slot 1,805, while the chain was in slot 16. It did not become `ready`, and one more stopped node halted the chain.

| Run | Result |
|---|---|
| The first build of c04dbe3, from before its last rebase | fails, 2 of 2 |
| The same with four founders, or with a correct clock | passes, 1 of 1 each |
| 353a9c9, which saves no open slot | passes, 1 of 1 |
| 25cbac9 | passes, 1 of 1 |

ba8ccb6 is the fix: a flagged process that has not recovered opens a slot only if intact peers with over a third of stake confirm its clock.

### Intact nodes reported a fault of their own

With one node down and one wiped, the chain halts, as intended. On c04dbe3, only the wiped node named the cause. The two intact ones got no permit, and so showed `signing_blocker: stalled`. For one slot their diagnosis told the operator to check their volumes, and then it was `no_live_quorum`. With the second node down instead of wiped, they showed `no_quorum_connected`.

On 25cbac9, which includes 6fc5d00, the diagnosis is `data_loss`, and names the flagged and the absent node. `signing_blocker` is still `stalled` there.

### An observer counted with a joiner's stake

This was found by reading, and reproduced only in unit tests. An observer has the first index beyond the set. On a node that missed the pending change, a joiner gets that index at the handover. The transport then ends the observer's session, but its events and `EpochStarted` reach the replica through two queues, in either order. The observer's answers and lease counted with the joiner's stake, so a permit could rest on less than a quorum.

| Rule | Result |
|---|---|
| Discard a peer's answers at its disconnection, if its session began beyond the set (6d8ff5b) | They count from the new epoch until the disconnection. If the connection is also handled after the new epoch, they outlast the disconnection. |
| Count a new index only from a session that begins after the new epoch | Not built. A healthy joiner keeps its session across the handover, so it would never count. The observer's connection can also be handled after the new epoch. |
| The connection event carries the identity (chosen) | A packet is dropped if its index belongs to a member with another identity. A new epoch discards what such sessions have sent under the indexes that it adds. |

The chosen rule depends on no order of events, and a joiner keeps the answers from before the handover, so it waits for nothing. A member that rotates its identity is the same node and keeps its lease, because a new floor could cost it a slot. The tests in `crates/replica/src/replica/tests/sessions.rs` run 7 orders with an observer and 5 with the joiner.

## Random faults

A script drew bursts of 5 to 12 faults, up to 1.5 s apart, and healed the network after each. Half of the bursts began with the submission of a change. Flagged stake stayed within a third. One node with less than a third also returned to its earlier directories, with a new audit log that hid the rollback, and ran second processes.

It checked the audit logs for double votes, surround votes and double proposals, and that each height had one root, finalized payments stayed so, and all nodes became `ready` after each burst.

| Commit | Nodes | Seconds | Handovers | Audit lines | Payments | Violations |
|---|--:|--:|--:|--:|--:|--:|
| c04dbe3 | 4 | 150 | 7 | 512 | 279 | 0 |
| c04dbe3 | 4 | 170 | 10 | 647 | 371 | 0 |
| c04dbe3 | 6 | 170 | 9 | 916 | 427 | 0 |
| 25cbac9 | 5 | 120 | 7 | 528 | 253 | 0 |

Together they had 100 restarts of one or more nodes, 48 wipes, 23 moves by copying, 43 changes of directory, 30 second processes and 52 clock steps of +10 min or -15 s, beside pauses, partitions and skews of up to 2.5 s. The script never ran against a build with a rule left out, so its power to find a fork is unknown. Its first run did not start, because slots of 1 s are refused.

The check of recorded client histories against the promises ran on c04dbe3, with three seeds of 120 s, 4 or 5 members and about 6,400 payments each. Two had no violation. In the third, one submission got its 504 after 1.16 s, against a promise of 850 ms. It came from the observer, which had a delay fault. The machine was overloaded, but the cause was not established, and the seed was not run again.

## Directed tests

| Test | Commit | Result |
|---|---|---|
| Upgrade from 353a9c9 in epoch 1. One node is down, one clock is 1 h ahead, and the first 11 starts after its correction are killed after 20 ms to 1.5 s. The absent node then upgrades, and another is wiped. | first build of c04dbe3 | `clock_skew` until the correction, then `ready` 2.9 s after the last start |
| The same with a clock 10 s behind | 25cbac9 | passes |
| A node misses two handovers. All are killed, and their recoveries need that node. | c04dbe3 | resumes |
| The clocks of the three running nodes step 10 min ahead for 2 s | c04dbe3 | resumes |
| A node with 40% of stake is wiped, restored from a backup, and restored with imported watermarks | c04dbe3, 25cbac9 | halts each time; `accept-checkpoint` ends it |
| Three joiners replace all three members, after a rival change has displaced them. All are killed after the first finality, and two restart. | c04dbe3 | resumes |
| The replaced directory beside a wiped node, and 7 reproductions of earlier consensus bugs | first build of c04dbe3 | 8 of 8 pass |
| 22 reproductions of earlier bugs in restores, checkpoints, epochs and slow disks | c04dbe3 | 22 of 22 pass |

### The first vote after a kill

On c04dbe3 with 4 s slots, 8 kills at random phases gave a first vote 1.25 to 4.47 s after the start. The node had its peers' finalized height within 0.2 s. Seven votes were in the next slot.

The eighth was two slots later, 4.40 s after the node had caught up. That kill came 400 ms before the slot's end. The next slot is fsynced one interval ahead, so it was already in the floor. A restart in the last fifth of a slot thus costs one slot more, which is the price of reports that never wait for the disk.

## Wrong guesses, from reading alone

- A relayed probe could have a boot id other than the session's. Relayed control messages count only if they are signed, and probes are not.
- A process that changes its index could reuse its boot id. It executes the binary again.
- A slow signer could skip the fsync of an open slot. It skips only signatures.
- A terminal block that is restored from disk could pass L5. Restored blocks are announced as terminal too.

## Not tested

- Power losses, so that positions are fsynced before they are reported rests on reading.
- Liars beside flagged nodes, networks above 7 nodes, and upgrades from releases before 353a9c9.
