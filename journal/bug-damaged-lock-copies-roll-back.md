# Damage to both newest copies of the lock was a rollback without the flag

**Found by** the design of the [lock's mirror](slow-disks.md#a-lost-redundancy) (a model), which called it a limit. A [review](bug-undetected-restore.md#review) showed that it is none.

**Symptom.** A node stops after a confirm vote, and the newest copy in each of the lock's two double buffers is then damaged. It starts with the previous lock and without `data_loss`, so it can surround that vote.

**Cause.** The older copies were intact, and two bad newest copies look like one torn save.

**Fix.** Once the fsyncs have returned, the save writes the same record to the older copy of `lock`, without an fsync. Both files of that buffer then hold the lock. Damage to one loses nothing, and damage to both already sets the flag. No rule of the flag changes, and a torn duplicate lies beside a durable copy, like any torn save.

| Option, judged by reasoning | Verdict |
|---|---|
| Fsync the two buffers one after the other | A fourth fsync in each slot, which slow disks cannot afford. |
| A file that names the saved round, written afterwards | It has the same window, and sets the flag where the duplicate keeps the lock. An earlier release that discards the lock would leave it stale, and so cause a wrong flag. |
| The duplicate in the mirror | The mirror sets no flag, so three damaged files would still roll back. |

**After a power loss.** The duplicate gets its own fsync before the confirm vote if the save's fsyncs have taken at most 4 ms. That closes the case below on such a disk,
and adds one fsync of a small file to the slot's critical path. An fsync after the vote was rejected by reasoning: it keeps a window, and a slow disk would pay for it too.
The simulator's disks count as slow, so it shows neither this fsync nor its time. Tests: `damage_to_any_lock_files_of_a_fast_disk_after_a_power_loss_keeps_the_lock_or_sets_the_flag`
and `a_power_loss_at_any_step_of_a_fast_disks_save_sets_no_flag`.

The threshold was 20 ms at first. A tester (a model) measured the time from a slot's start to its finality on four idle release builds with the prover profile `test`.
The duplicate's fsync was skipped in every second slot, and each figure is the median of 12 or 13 slots.

| Fsync | Without it | With it |
|---|--:|--:|
| 0.4 ms, a real disk | 25.7 ms | 26.2 ms |
| 1 ms, injected | 27.9 ms | 29.6 ms |
| 15 ms, injected | 69.9 ms | 83.7 ms |

Finality is later by the whole fsync, so the threshold is the price. At 4 ms, disks between 4 and 20 ms regain that time, and have the case below again.

**Still open on a slower disk.** A power loss can drop the duplicate, and usually does, because the next save precedes the kernel's writeback. Damage to both newest copies before the next lock is then a rollback as before. A third of stake must have it to fork the chain. Those files equal the files after a save that a power loss has torn twice, which must not set the flag. Only an fsync between the save and the confirm vote separates them, and that is the fourth.

**Cost.** One more write of the lock to the page cache for each save; not measured. The format is unchanged: each release takes either of two copies with one sequence number. A power loss that tears the duplicate, together with damage to the other copy, now sets the flag, as a torn save with such damage did.

**Tests.** In `crates/core/tests/signer/lock_damage.rs`: `damage_to_any_lock_files_after_a_kill_keeps_the_lock_or_sets_the_flag`, which tries all 16 subsets, `a_power_loss_after_a_confirm_vote_keeps_the_lock_and_sets_no_flag`, and the expected failure `known_issue_damage_to_two_lock_files_of_a_slow_disk_after_a_power_loss_keeps_the_lock_or_sets_the_flag`. In the [model of these files](stored-lock-and-activation-models.md), each stop now loses, tears or keeps the duplicate.
