# When fsyncs slowed down to 2 s, finality fell 6 to 9 slots behind

**Found by** a tester (a model), on four idle processes. [Fsyncs of 2 s](slow-disks.md) had been simulated only from the start of a run. With `Options::fsync_delay_spans_ms`, the simulator shows the same lags.

**Cause.** The measures for a slow disk began only after a released vote. Until then the signer had an fsync each for the open slot, the proposal and the vote: 6 s of work in a slot of 4 s. The first proposal left 3 s late, so every backup proposed and paid that fsync too, and no vote came in time to start the measures.

**Fix.**

1. The fsync of an open slot also covers that slot's proposal, on any disk. A disk that has never voted is excepted, because `watermarks export` would take it for one that was not wiped.
2. That fsync measures the disk too. If it outlasts its interval, the next write of the signer saves 2 slots ahead, with or without a vote.
3. For 4 slots after the staging of a small block took over 1.6 s, the chain stages only the block that the node votes for. A first version counted large blocks too, and took from R15 the measurements by which it shrinks them.

The largest lags in the simulator, with four nodes, onsets throughout a slot, and two prover profiles:

| Slow nodes | Before | With 1 and 2 | With all three |
|---|--:|--:|--:|
| All, steadily | 7 | 4 | 3 |
| Two of a bare quorum, steadily | 9 | 3 | 3 |
| One of a bare quorum, steadily | 7 | 3 | 3 |
| Each of those, in five patterns of intervals | 4 | 3 | 3 |
| Runs | 288 | 288 | 576 |

The lag of 4 that remained was the one that had never been traced. Late nodes get demoted or excluded by some peers only, so two nodes propose at once. An idle disk staged the losing block first, and that fourth write put finality 16 ms beyond the limit.

On four real processes with an offered load of 3,000 payments a second, the largest lag of any node behind the clock was 3 in each of six runs: three onsets of steady delays, and delays of 1.5 s in 2.7, 5 s in 9.3 and 13 s in 23. With steady delays, it alternates between 2 and 3.

**Not needed.** Merging the signer's queued writes: after 1 and 2, it has one write for a slot. Keeping the verdict of a slow disk for many slots: each onset stays within the limit by itself, and the verdict costs slots at a restart.

**Cost.** A node that restarts just after a late fsync of its open slot votes up to 2 slots later, as one did after a slow vote. A proposal on a fast disk saves one fsync.

**Open.** Staging, the lock and the finality proof are three writes in sequence, so fsyncs from about 2.5 s on exceed the limit. While a quorum's fsyncs take over 850 ms, submissions are refused or time out, because an acknowledgement needs them.

**Tests.** In `liveness/late_rounds.rs`: `fsyncs_that_slow_down_to_2_s_at_any_instant_do_not_stall_finality`, `fsyncs_that_take_2_s_at_intervals_do_not_stall_finality`, and the expected failure `known_issue_fsyncs_of_3_s_do_not_stall_finality`. Also `an_open_slot_covers_its_proposal_only_on_a_disk_that_has_voted` and `a_late_save_of_the_open_slot_has_the_next_vote_save_further_slots`.
