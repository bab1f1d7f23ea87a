# Review of the fixes for slow disks, clocks and denied batches

By a tester (a model) who wrote none of them. The networks had four members and busy cores.

## Finds

- [The wait after a late start broke the recovery limit](bug-start-wait-delays-recovery.md). It is fixed.
- Beside two withholders of four, the unfinalized chain still grew by 12 blocks in 12 slots, as in 0.2.0. That is outside the fault model, and has no test. The cause is not traced: the withholders may hold a higher lock, which lifts [the new limit](bug-stall-grows-unfinalized-chain.md).

## What held on processes

| Subject | Result |
|---|---|
| Watermarks | Their fsyncs took up to 1.5 s, and each of 79 kills reset them to the last completed fsync. 48 kills were aimed at a proposal. The watermarks always covered the audit log. With copies that were one fsync behind, the check failed at once. |
| A needed clock 1.9 s ahead, beside a withholder | The lag was at most 3, and 0.2.0 halted. At 1 s with jitter, beside a stopped node, it was at most 2. |
| A stall beside one withholder and one stopped node | 2 unfinalized blocks after 12 slots, and 8 with 0.2.0 |
| Random faults under load, with four changes | No violation in one run of 130 s |

Two wiped nodes of four caused no growth in either version, so that attempt showed nothing.

A second random run was inconclusive. Its cores were saturated, and a quarter of all file operations took up to 300 ms, so restarts were slow. It broke limits of time, and 27 acknowledged payments expired during a stall of 9 slots. It had no conflict or wrong balance, and was not compared with 0.2.0.

## By reading only

An honest member is denied only if two of its random streams collide. A withholder that reconnects in each slot escapes its exclusion, and a relay can forge a rotating origin's packets without a disconnection. The fixes state both costs. The changes to allowances and to underfunded transactions showed no fault.

## Changed tests

- `a_needed_node_with_a_fast_clock_votes_beside_a_withholder` fails without its fix. Its latencies left out refused and unfinalized payments, so it now requires that all are finalized.
- `a_slow_disk_saves_the_next_slots_with_a_vote` is as strict, and fails without its fix.
- The two expected failures of clock steps still check safety and their control, with other messages.
- `sampled_reports.rs` keeps all three former cases, and adds one.
- The three unit tests of the open slot's proposal, the late save and old batches fail without their fixes.
