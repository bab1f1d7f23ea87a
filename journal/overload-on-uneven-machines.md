# Overload on uneven machines

Admission followed the fastest quorum, so a slower member fell behind without a bound, and [the next crash stalled finality](bug-admission-outruns-slowest-member.md). Two designs were built. **A** lets admission follow the slowest member. **B** [lets a lagging node catch up sooner](lagging-nodes.md). Both stay.

## Where the time goes

Four real members get 120,000 tx/s on 12 cores, with blocks of up to 1,048,576. Node 3 has one core. The figures are from `scripts/profile-phases`, for the eight slots of overload before the crash: medians in ms after the slot's start.

| Phase | dd5efdf8: the three fast nodes, half and last | Node 3 | Their time until then | With A: half | Last (node 3 in most slots) |
|---|--:|--:|---|--:|--:|
| Proposal | 362, 367 | 366 | computing 88%, proving 11% | 106 | 108 |
| Validated | 576, 686 | never in 7 of 8 | computing 58%, proving 42% | 216 | 942 |
| Voted | 992, 1,000 | never | proving 59%, computing 40% | 287 | 2,000 |
| Justified | 1,894, 1,962 | 2,438 | computing 50%, proving 50% | 1,262 | 1,643 |
| Finalized | 2,441, 2,490 | 6,870 to 13,183; four were skipped or later | computing 56%, proving 44% | 1,859 | 2,744 |

The run with A had a target delay of 1 s, twice the final one.

Node 3 was last because it is a slower machine: it had a runnable thread in every sample, with and without A. **The limit** is its core. That is half busy at 3,000 tx/s, and the other half verifies about 35,000 payments a second at 14 µs, or fewer beside the refusals of its own clients. A admits 29,000.

## Design A

A member confirms a batch to its origin once it has received, verified and written it. One signal thus covers its downlink, its cores and its disk, and 0.2.0 sends it too.

- **Window.** Once a confirmation is about 1 s late, the origin keeps at most as much outstanding at that member as the member confirms in about 0.5 s.
- **Floor.** The origins together still admit full blocks, halved for each 1/32 of stake that is late, and at least 9,709 tx/s. One liar among 128 equal members can thus take a sixth of the largest rate, one among 16 three quarters, and one among 8 fifteen sixteenths, down to the lowest floor.
- **Floods.** Each origin takes what the others leave of the floor. For the lowest floor it does not count the busiest third of stake, or a liar could use that floor up with its own batches. Honest overload therefore gets up to about 14,500 tx/s from it, and more if it enters at few nodes.
- **Who counts.** Only a late confirmation closes a window, never silence. A member that was unreachable does not count for 2 slots after its return. One that stays behind the floor for 4 slots counts as faulty until it has caught up.

### What was tried

Simulated, the case above with `--node-cores 4,4,4,1`, four to six seeds each.

| Onset, window | Seeds with overdue payments | p99 after the acknowledgement, s |
|---|--:|--:|
| 1 s, 2 s | 2 of 4 | 8.6 to 15.4 |
| 1 s, 1 s | 1 of 4 | 7.1 to 15.8 |
| 0.5 s, 0.25 s | 0 of 4 | 5.5 to 11.7 |
| 0.5 s, 0.5 s | 0 of 6 | 5.8 to 6.1 |
| **1 s, 0.5 s** | 0 of 6 | 6.4 to 8.4 |

A wider window was a wrong guess, and gained no throughput: a member that is a second behind downloads the block, and verifies it twice. The later onset was chosen so that one preemption of any member refuses nothing.

- Batches that a member had got from a block stayed outstanding for 2 slots. That closed the window of an idle member, which then counted as faulty. A timely confirmation now releases those that are a slot old.
- Releasing all after one slot lost sight of a member that was later than that.
- A slow disk confirms in groups, seconds apart, and the window lapsed between them. It now applies for a slot plus the last delay.
- An origin that had been idle took a late member for faulty at once.

## The choice

Simulated, with the crash. The rate is the mean of the run, and the p99 is from the acknowledgement, at a random node.

| 4 nodes, one with one core | Lag | Overdue | p99, s | Thousand tx/s |
|---|--:|---|--:|--:|
| Neither, 2 seeds | 3 | in both | 14.4, 20.8 | 66 |
| A, 6 seeds | 1 to 2 | 0 | 6.4 to 8.4 | 27 to 29 |
| B, 4 seeds | 2 | 0 | 9.2 to 17.2 | 67 to 70 |
| Both, 4 seeds | 1 | 0 | 5.9 to 6.4 | 28 to 30 |

Without a crash: 100,000 tx/s for 20 s, 300,000 for 48 s, and 35,000 for 12 s. Eleven nodes have 8 cores.

| 16 nodes, five with 4 to 6 cores | Lag | p99, s | Thousand tx/s |
|---|--:|--:|--:|
| Neither, 2 seeds | 3, 4 | 15.1, 15.5 | 176, 173 |
| A, 1 seed | 1 | 6.7 | 112 |
| B, 2 seeds | 2 | 12.1, 14.6 | 169, 147 |
| Both, 2 seeds | 1 | 6.6, 6.3 | 114, 111 |

"Both" also has [the later rule for the backlog](block-limit-under-overload.md#one-block-takes-the-backlog). With 16 equal nodes, A changes the rate by under 0.2%.

B alone keeps the lag, at up to 2.4 times the rate. It keeps the 5 slots only for some times of the crash: at 44.1 s instead of 45 s, 3,160 simulated payments were overdue, and none with both designs at 44.1, 46 or 47.5 s. Only A comes near the 7 s, and the promises rank above the throughput. B remains for the members that A does not follow.

On real processes, with the crash. Each row is one run unless it says otherwise.

| Node 3 | Design | Lag | Overdue | p99, s | Thousand tx/s |
|---|---|--:|--:|--:|--:|
| One core | Neither; the generator was late | 5 | 748,292 | 37.1 | 58 |
| | A, with a window of 1 s | 2 | 0 | 9.0 | 29 |
| | B, [measured separately](lagging-nodes.md) | 2 | 0 | over 12 | 79 |
| | Both, three runs | 1 | 0 | 6.9, 6.9, 6.8 | 40, 36, 47 |
| Half a core, 60,000 tx/s | Both | 1 | 0 | 8.1 | 14 |
| A disk of 6 MiB/s, 40,000 tx/s | A | 2 | 0 | 10.1 | 35 |
| A disk of 2 MiB/s, 20,000 tx/s | A | **9** | **19,883** | 34.6 | 15 |
| Like the others | A; the generator was late | 1 | 0 | 8.1 | 105 of 108 offered |

The two runs with a slow disk preceded the rule for groups of confirmations. A slow downlink and `capacity.toml` were not run on real processes. Simulated, 8 nodes of 2 or 4 cores finalize all of 50,000 tx/s with and without A.

## What stands in the way

- **The rate is that of the slowest member.** 200,000 tx/s need every machine to verify that many. In the pool's tests the origins reach only 65 to 85% of that member's rate, and single slots vary by a tenth.
- **Members below the floor.** A disk of 2 MiB/s carries about 11,000 tx/s, and a downlink of 10 Mbit/s about 7,500. No floor that protects the burst of 9,000 from a liar can follow them.
- **Above 128 members A is off**, and costs nothing. About 21 sampled members confirm each batch there, so an origin hears too seldom from any one.
- **A member that catches up for over 2 slots** limits admission if it verifies slower than the load meanwhile. Its confirmations do not show why it is slow.

On [16 real machines](limits-on-many-machines.md#the-national-load), the overload had lag 1 and finalized 140,000 a second. Five further runs of the case with one core, at 53a1e01: three had lag 1 and no overdue payment, and two had a late generator and no verdict.
