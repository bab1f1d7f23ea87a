# Searching for the worst faults

20,000 random seeds passed while ten sub-second cuts of proposers stalled finality for 11 slots. That stall needs the right node, at the right millisecond, in three slots in a row. Independent draws do not produce it.

## Design

Each seed fixes a network and climbs for 200 runs. Seeds share nothing, so the result does not depend on the number of threads, and one seed repeats alone.

| Question | Rejected, by argument | Chosen |
|---|---|---|
| Targets | Node lists lose their aim when a fault moves by a slot. `proposers:0.07` keeps it, but cannot name a backup, a relay or a witness | A role and a rank, resolved when the fault starts. The printed file has the resulting node lists |
| Under a third of stake | Rejecting a schedule after its run wastes the run. Deciding before it needs the time at which a restarted node is `ready` | A fault omits the nodes that do not fit when it starts. Every mutation is valid |
| Score | Lag alone is flat: nearly every schedule has 1 | Verdict, lag, p99 in whole slots, the number of late slots, p99 |

The first score was verdict, lag, p99. At the time a wiped entry node lost acknowledged payments, so many seeds reached an infinite p99 and had nothing left to climb on: 1 of 18 seeds found a stall. With the number of late slots, 4 of 48 did, on 7 nodes. These samples are too small to show a gain.

A printed file depends on the proposer ranking, and so on the chain id. A change of either can make a regression file miss its target.

## It finds the stall by itself

`slotfin simulate --search --seeds 0..48 --nodes 7`, 9,600 runs:

| Vote rule | Commit | Failing seeds | Highest lag | Highest p99 |
|---|---|--:|--:|--:|
| Before the pre-vote | `497aa91` | 4 | 6 | infinite (lost payments) |
| Pre-vote | `839326f`, with the check of `326acff` | 0 | 2 | 14.0 s |

The smallest failure, `scenarios/regressions/proposer-pauses.toml`, has three faults: two nodes pause for 1.3 to 1.5 s as each of three successive slots starts. No schedule is given to the search, but its draws favor proposers and the start of a slot, and one mutation repeats a fault in every slot. A stall with another shape is less likely to be found.

## Cost

A run on 7 nodes takes 0.083 core-seconds on a loaded machine; the aim was 0.05. The profile is flat: the largest symbol is `memmove` at 6%, the simulator's own functions are 13%, and the checks and the workload 2%. A run handles about 24,000 messages of the real protocol, three quarters of them control messages, at 3.5 µs each. So the savings are in the size of a run: 7 slots, 4 payments a second, 16 wallets, a drain of 1 slot instead of 5, and 4 to 7 nodes in three seeds of four. Resuming from the unchanged prefix of a schedule could save about half, but needs a copy of every state machine.

Random seeds with a `flood` took 5 to 9 core-seconds, because the payment scale followed the honest load alone. It now counts the flood.

## The search space

`slotfin simulate --search --seeds 0..500 --runs-per-seed 200` makes 100,000 runs. Each seed draws 4 to
25 nodes on 2 to 5 sites, up to 300 ms apart in round-trip time, with 28 or 60 s of load. It then
mutates a fault schedule, and keeps each mutation that does not lower the score: the verdict, then
lag, then p99 and the number of late slots.

| | |
|---|---|
| Faults | Kills, wipes, rollbacks, pauses, and one-way and two-way partitions |
| Targets | By their role at the fault's start: the proposer and its backups, mergers, relays, holders of the highest lock, entry nodes, and earlier targets |
| Mutations | Add, remove, move, stretch or retarget a fault, or change its kind or direction; repeat it in every slot; copy a slot's faults to a nearby slot; restart a node just as another returns |
| Budget | Less than a third of stake is faulty at any moment. A node counts until its [exemption](../docs/scenarios.md#measures) from the lag check ends |

A run has only 112 or 240 payments, so its p99 is close to the latency of its worst slot.
