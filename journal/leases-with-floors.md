# Leases with floors

## Problem

Five patches had grown around one question: may this process sign? R6 witnessed the source, R7 recovered the lock and then waited by the clock, R9 added reported clocks and leases, and R19 added a second wait. Five tables tracked each peer's process, and four of them computed "a quorum answered one nonce". We knew of three costs.

- **Two forks.** A [replaced directory beside a wiped node](bug-replaced-process-counts-as-intact.md) reversed a finalized payment on real processes. In the simulator, wiped joining nodes with slow clocks became `ready` in the old epoch, skipped their recovery and forked the chain, inside the documented fault model. The model also had [two processes vote in one slot](bug-expired-leases-shorten-wait.md) after a handover.
- **Three all-to-all exchanges** between a certificate and the confirm vote: status, challenge and answer.
- **Seconds of silence after each restart,** since the skipped slots had to cover 2 s of clock skew, or 4 s. That caused a quarter of the failing random seeds, and [`restart-wait.toml`](bug-restart-wait.md) had no fix under R7.

The model of the leases had its own copy of the transitions, so it did not check the shipped ones.

## Idea

R7 waited because nobody remembered in which slots a node may have signed. If every node fsyncs the slot that its clock has reached, slots are like locks: a quorum holds them before a signature, and a recovery regains them. One rule then covers both, and no clock is needed for safety. A floor in each lease tells a process what an earlier one may have used, so two running processes are the same case as a restart. `docs/protocol.md` states L1 to L6.

R6's second exchange guarded against a peer that reports, is wiped and recovers without the report. That needs a restart somewhere, and a restart changes the generation of every peer that answers the new process. So the exchange is needed only after a change of generation.

## Proof sketch

*A counted report survives.* Suppose that P loses one and recovers. Its intact quorum shares a third of stake with the signer's, and so a non-faulty Q. If Q reported before it answered P, P regains what the signer needed. Otherwise Q's report has a generation from after P's restart. The signer's nonce is later still, and P's old process answered it. So P had two processes, and counts as faulty.

*No conflict.* The signatures of two processes of a node share an honest peer with one process. The floor of its later lease covers its report under the earlier one. So the later signature has a higher slot, and no lower source.

*Successive duplicates.* Such a fault ends with a recovery, or with finality above its reports, which every later floor covers. So the peers that counted for both votes were faulty at one instant.

*Handovers.* A process that starts after a terminal block is final regains the slot of that finality. In later slots the old set finalizes only that block. So the process never becomes `ready` in the old epoch.

## Evidence before the code

| Check | Result |
|---|---|
| An exhaustive model with unbounded faults inside the budget, and two concurrent signers | No double or surround vote in 26 configurations of up to 7 nodes. Each of 15 ablations has a counterexample. Two searches on 7 nodes did not finish. |
| A random search with delayed, duplicated and reordered messages, proposals and handovers | No violation in 4.5 million runs. It refutes 11 ablations. It has no counterexample for a lock that does not open its slot, nor for ignoring floors of earlier epochs. |
| A prototype of L1 to L4 in the simulator | 188 ms instead of 631 ms from the certificate to the confirm vote at 1,000 nodes; lag 1 instead of 7 in `restart-wait.toml`; 4 of 13 known failing seeds left. |

Both models were separate from the code, and had at most 4 slots.

The prototype failed 7 of 1,000 random runs, against 2 before. All but one of those failures were halts beside flagged nodes, which L4's intact quorum causes on purpose. We accepted them: those nodes have the same files and messages as in the fork by a replaced directory, so every rule that resumes there forks here. The liveness checkers count a flagged node as absent until it has recovered.

## What the prototype got wrong

| Defect | Now |
|---|---|
| It had no L5, and joining nodes skipped L4. The joiners' scenario still forked. | `become_ready` is a transition of the state machine, and every process starts in `Recovering`. |
| It never tested the signer's own position. | The signer's reports go through the same `ReportHistory` as a peer's. |
| It kept only each peer's latest report. A liar that changed its boot id broke the lag limit in 3 of 100 runs with delay and loss. | Four reports are kept, one for each generation in which the position rose. |
| A lock did not open its slot. The correction raised the slot in memory, where an anchor and then a restart would lower it again. | The position is a function of the disk: `max(open slot, slot of the lock)`. It can fall at an anchor, which is harmless because a report counts only in its epoch. |
| It ignored floors below the anchor. | Their slots count. |
| It answered any boot id in a probe. | The first probe of a session names its process. A second boot id gets no answer, and its peer is excluded from duties. A liar can still reconnect, so L3's history stays necessary. |
| `watermarks export` took an open slot for a sign of an import, and so exported zeros from a wiped node. | The open slot is left out of that test. |
| It seemed to report an open slot that was never fsynced. | No defect: opening a double buffer already rewrites and fsyncs its newest copy. The signer's flag for the same case is deleted. |
| Each query sorted all peers, for every input. | A waiting signature has a tally that each message updates in constant time. |

An early idea for new networks was a command that creates unflagged directories ahead of time. Founders with a quarter of stake that restart from machine images of such directories fork the chain, hence L6.

## Decisions in the code

**One type.** `LeaseProtocol` has the phase, the table of peers and all transitions, without a clock or I/O. L3 and L4 use one query: each peer counts for a range of nonces, and a quorum must share one. The replica adds only what needs a clock: when to open a slot, when to probe, and R8's conditions.

**The tally is a cache outside the rules.** `request_permit` takes `&self` and gives the same result with or without `watch_intent`. So a model need not carry the cache in its state, and a property test compares both.

**The open slot is optional on disk.** Formats 1 to 3 have none, and neither has an empty directory. The record is simply 8 bytes shorter then, so the upgrade rewrites nothing and cannot be torn. An unflagged process without one is not intact until it has saved the slot of its clock plus 4 s, which covers what the old rules allowed. It does so only with a plausible clock, because the value is permanent. `accept-checkpoint genesis` saves slot 0, so a new network does not lose its first slot.

**A recovery also waits until the process has opened the slot of its start.** Safety does not need that. But a rollback of the only node, or of all nodes, is beyond the fault model, and R7's wait used to cover its last vote. This keeps that for the price of one fsync.

**The open slot has its own fsync,** one interval ahead. Saving the next slot with each vote would need none, but every restart would then lose one more slot. Only a disk that takes over half an interval for a vote does that.

**Refusals of a boot id expire** with the accepted process's session. They were permanent because a returning process did not know what its replacement had signed. Floors tell it.

## Wrong guesses

| Guess | How it failed | Fix |
|---|---|---|
| The reports of one process are ordered, so keep the greatest. | In 2 of 400 random seeds, a peer claimed a lock 1,000 slots ahead and then stopped lying. Its true reports compared as lower and never counted again. | The lock and the slot are merged separately. |
| The same for a recovery's pending answer. | Two nodes stayed `recovering` for 25 slots beside a finalizing quorum. | An answer that contradicts the pending one replaces it. |
| A plausible clock may open slots. | A tester (a model) wiped a founder with two thirds of the genesis stake, and started it an hour fast. It was its own quorum until it fetched the handovers, saved slot 1,804, and could not sign for that hour. | A flagged process needs the clocks of intact peers with over a third of stake. A whole intact quorum was rejected: one wrong clock among the needed peers would block the recovery. An open slot for each epoch would also do, but costs an fsync at each handover. |
| A peer is an observer if its index is beyond the set. | The same tester read that a new epoch can reach the replica before the end of an observer's session, whose index a joining node then has. In a unit test, the observer's lease kept counting with that node's stake. | The transport reports each session's identity, and a session counts only with the member's. See [An observer counted with a joiner's stake](lease-tests.md#an-observer-counted-with-a-joiners-stake). |
| A signer that hangs shows in its unanswered votes. | By reading: it now blocks the open slot, so no vote is ever requested. | The stall detector counts the open slot as a request. |
| A node that neither votes nor locks has stalled. | In the intended halt, the intact nodes got no permit and blamed their own disks. | No vote is due without a live quorum. |

## Results

The model check now runs `LeaseProtocol` itself. Simulated figures do not depend on the machine. The real ones are single runs of 4 nodes on 4 busy cores.

| | 353a9c9 | Leases |
|---|--:|--:|
| `restart-wait.toml`, lag | 7 | 1 |
| Real processes: from the start of a killed node to its first vote, at 10, 35, 60 and 85% of a slot | 4.0, 3.1, 5.6, 4.7 s | 3.7, 2.6, 1.9, 5.0 s |
| The same for a wiped node, at 35% | 6.6 s | 2.9 s |
| Real processes: the replaced directory beside a wiped node | Forks | Halts, and resumes with the payment |

The first vote is in the slot after the recovery. At 85%, the recovery ended just after a slot's start, and the vote followed 4.1 s later.

1,000 simulated nodes in five regions, with 4,096 validators, 4 cores each and no payments, take a median of 144 ms from the certificate to the confirm vote. The 631 ms above are from another run, so the two are no exact pair.

The joiners' scenario has no fork and no conflicting vote for any of 601 kill times from 16 to 19 s. 500 fresh random seeds without changes and 500 with them all passed. Four nodes of 353a9c9 that were killed and started on this version were `ready` after 9.7 s.

**What got worse.**

- An answer has 38 more bytes. On uplinks of 5 Mbit/s, where 353a9c9 already lags by up to 10 slots, certificates came 130 ms later by slot 4 and missed the slot's end. 6 of 20 seeds then did not become `ready` within 12 slots of genesis, against none. The bytes are the likely cause; we did not isolate it.
- `skewed-healing.toml` no longer exceeds the lag limit in 60 seeds, and resumes in about 2.1 slots in 9 of 16 seeds, against about 3.2. But the other 7 take 4.05. The restarted node now proposes, late by its slow clock, after the other has pre-voted its head. Each block may have had a quorum with the absent third, so neither node yields for two slots. That tie is a gap of the pre-vote.

## What stays open

| Case | Why |
|---|---|
| Unmarked rollbacks, or two processes, with a third of stake | No node can tell them from a run without the fault. |
| A quorum's clocks jump ahead | **Worse than before.** Such a quorum halts from its first fsync of the future slot, even without a signature, and restarts do not help. [Later narrowed](bug-start-with-fast-clocks-halts-chain.md). |
| Fsyncs of 2 s on a needed node | They still stall finality. With fsyncs of 500 ms, a restarted node usually resumes a slot later than under R7. |
| Many liars that keep reconnecting in a large network | Each signature then needs one exchange, as under R6. Not measured. |

## Details of the rules

- The open slot is fsynced one interval ahead, or with an earlier vote on a slow disk. A node that restarts in the last 800 ms of a slot has therefore saved the next one, and votes and proposes a slot later.
- L2: An observer's answers never count for a joining node that gets its index, because the replica compares each session's identity with the member's.
- L3: A peer's earliest sufficient report counts, so a liar that keeps restarting costs a signature at most one exchange.
