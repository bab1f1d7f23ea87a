# Fsyncs of 2 s

**Problem.** With fsyncs of 2 s on a node that the quorum needs, finality stalled. A trace had the lock wait 6 s behind other writes, so the plan was a group
commit with the lock first.

## Arithmetic first

Such a node manages every second slot. Its finalized checkpoint is then replaced every 8 s, and may be at most 16 s old, so a slot must be final on that node
within 8 s. It had four fsyncs in sequence, each of which needs the one before:

| Step | Why it waits |
|---|---|
| The vote's watermarks, beside the staging of its block | R5 |
| The lock | It needs the certificate, and so the vote. |
| The confirm vote's watermarks | A source watermark above the saved lock could halt the chain after a power loss. |
| The finality proof | R8 |

That is 8 s and the rounds, with an idle disk and any order of the queue. A group commit alone cannot reach the limit; one fsync has to go.

| Option | Verdict |
|---|---|
| Save the vote's watermarks in the slot before | No gain: the staging beside it still precedes the lock. |
| Write the lock beside its block | A lock without its block is today's evidence of a damaged disk. It would need a new record. |
| Write the confirm watermarks beside the lock | They can outlive the lock, and then forbid every vote. |
| **The saved lock counts as the source watermark** | Chosen. It needs a [second copy of the lock](#a-lost-redundancy). |

## The design

The source of every vote is a lock that is already durable. So the source watermark is now the higher of the stored one and the stored lock's round, up to the
stored target's vote round. The signer saves the confirm round as the target with the first vote. A confirm vote then finds its watermarks durable, and any other
vote is fsynced as before. A later process loses nothing by the higher target, because it signs only above its floor (L4). For the same reason the proposal slot
is saved up to the open slot, which a slow disk saves ahead, so that a proposal does not delay the vote behind it.

R5 is unchanged: a release still needs durable watermarks that cover it, and only their representation differs, so the model check is unchanged too. Exports and
`verify-data` use the combined value. The audit log's check now also compares the source of a confirm vote, or it would miss a rollback to between the two votes.

## What the traces added

Each step is the simulator with four nodes, and the time until the slow node has finalized a slot.

| Change | Needed node | Node that is not needed |
|---|--:|--:|
| The lock as a watermark | 10.4 s | 10.4 s |
| One order for all writes: finality, the lock, staging; a block that is imported while the disk is busy is staged only for a vote | 8.1 s | 6.4 s |
| Staging writes a block's ancestors in the same group | **6.0 s** | 6.4 s |

- **Optional writes caused the 6 s.** The block of the slot that the node leaves out was staged 30 ms before the finality proof arrived. That delayed the proof, which delayed
  the next staging, and the pattern sustained itself.
- **The lock first is the wrong order.** A node that is not needed gets a new lock in every slot, and would never write a finality proof. A proof also makes the
  lock of its round obsolete. A needed node loses nothing, because no proof arrives without its vote.
- The next block extends the one that was left out, so its lock had a further fsync for that parent.

With 2 s on all four nodes, a slot is final after 6.3 s too, but the first two slots after the start take up to 9.6 s, and one run reached a clock lag of 4 for one sample. That was [traced and fixed later](bug-slow-fsync-onset-stalls-finality.md). By the same arithmetic, three fsyncs reach the limit at about 2.5 s each.

**Not measured:** real processes on a slow disk, and load beside it. An acknowledgement needs a quorum's fsyncs within 850 ms, so such a network answers 504.

## A lost redundancy

A review of b1d6c1c found that the representation does matter. Between a confirm vote and the next save of the watermarks, only the newest lock file recorded the
vote's source; before, the watermarks did too. After a stop there and damage to that one file, the node had no flag, and its signer released 4→8 around its own 6→7.
Discarding a lock whose block is lost forgot the source too, and `accept-checkpoint` then cleared the flag.

| Option | Verdict |
|---|---|
| Save the source directly after the release | A shorter window remains. |
| After a damaged copy, assume the highest source that the target allows | A torn write is indistinguishable from damage. A power loss while the nodes write one lock would leave them a source above every stored lock, which halts the chain. |
| Set the flag after a damaged copy | For the same reason, a power loss of all nodes would need an operator. |
| Write only the lock's round to a second file | It can outlive a torn lock, with the same halt. |
| Restore the fourth fsync | Fsyncs of 2 s stall finality again. |
| **Write the whole lock to two files, with overlapping fsyncs** | Chosen. Either copy gives the source together with the lock that satisfies it. |

The rule: two files record a source before a vote from it is released, and no lock is discarded before the watermarks hold its source. The second pair is
`lock.mirror.{0,1}`; a directory without it opens as before. After a discard, `accept-checkpoint` refuses as it did before b1d6c1c. Damage to both newest copies is
an unmarked rollback, as damage to the newest lock and watermarks was. That was [narrowed later](bug-damaged-lock-copies-roll-back.md).

The simulator counts a group of fsyncs as one, so no fault-free run is retimed. The cost on a real disk is **not measured**: two threads, a second file and an fsync of the
unchanged directory. A disk that serializes them is back at four or five fsyncs in a slot.

A [model of these files](stored-lock-and-activation-models.md) followed later, and found two more faults. `crates/core/tests/signer/lock_damage.rs` covers each lock file, the discard and torn writes.

**Tests.** `fsyncs_of_2_s_do_not_stall_finality`, `a_confirm_vote_needs_an_fsync_only_without_its_lock_and_is_never_surrounded`,
`an_audited_confirm_vote_reveals_a_rollback_to_before_its_lock`.
