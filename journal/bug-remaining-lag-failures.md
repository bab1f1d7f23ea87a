# Scenarios that still exceed the lag limit

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** Of 105 failing random scenarios, 58 still failed before the [socket backlog](bug-socket-backlog.md) was bounded. They were not all rerun. At 86ef6ca less its last rebase, 3 of 1,000 fresh runs fail, none on safety and all with slow uplinks: of 400000..400500, seed 400220, and with `--changes` 400278 and 400375.

**Cause.** These files of `scenarios/known-issues/` have no entry of their own:

| File | Cause | Tried, or left to try |
|---|---|---|
| `slow-catch-up` | Each state difference advances one block and takes over a slot. | Linking the newest target first and pausing large bodies left 10 of 10 failing. Left: send payment ids instead of bodies. |
| `withheld-leaves` | Only top provers are judged, so a large host keeps delegating to withholders. | Excluding a leaf prover after two misses took it from 10 of 10 to 0, but a similar scenario from 3 of 10 to 6. Not kept. |
| `wiped-voter-behind-handovers` | The node learns three handovers one at a time, and then waits for R7. | Left: pass several in one handshake. |
| `burst-at-handover` | A regression of the [terminal block's fix](bug-stale-terminal-block.md): 6 of 30 seeds fail, with overdue payments, and none before. The mechanism is not traced. | Four other rules have no effect on it. Left: make the replacing proposal empty. |
| `uplinks-of-5-mbit`, `overloaded-nodes`, `conflicting-batches`, `false-pre-votes-and-skew` | Not traced. | |

Heavy loss or jitter still makes a fast link count as limited. Nodes of one core miss the root proof's deadline. Raw votes of 300,000 validators exceed a certificate's size.

**Fix.** **Open.** These leads have no test:

- The stall of 1,000 nodes after a cut. Its simulation had not ended after 25 minutes on a busy machine.
- The planner's time on the replica's thread, which the simulator does not charge.
- Attacks through a certificate's size, the upload estimate or relayed bytes. None was attempted.

**Test.** The `known_issue_` tests of `slotfin-simulator` and `crates/consensus/tests/large_sets.rs`.

Of seeds 500000..501500 with `--changes` at a3459a8, five fail on liveness: 500146, 500221 and 500742, which also fail at 51dd9d3, and 500276 and 501480, which pass there. In 500742, on 20 Mbit/s uplinks, the second change also does not take effect, which the sweep labels a safety violation; 51dd9d3 applies it. None is traced.
