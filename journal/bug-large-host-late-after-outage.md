# Open: after an outage, a large host on a slow uplink delays finality

**Found by.** Sweeps of earlier failing scenarios in the simulator (a model): 41 of 59 with slow uplinks had passed, and then 32.

**Symptom.** At 25 Mbit/s, with 63% of the validators on one host, the lag reached 7 to 14 after a restart of all nodes.

**Causes.** Traces of one scenario at 6e5e48f and 6e7017c show three.

1. The host proved its own votes for 8 slots after one late round, also if that round had the timeouts of fast links. Each round then took 5 s.
2. After the partition, the host measured its link at 2.9 s into the first slot, against 1.1 s before. The likely reason is the [rule for stalls](bug-fast-link-measured-as-slow.md), for which a healed partition is a very long stall.
3. Its fallback of 58 MB at 2.2 s therefore went to its sockets at 1,000 Mbit/s. The [gate for overdue bytes](bug-socket-backlog.md) reacts after 250 ms, which is 31 MB.

**Attempt, not merged.** Local proving needs two failures in a row, under a plan for limited links. The gate also closes when the bytes in flight exceed a window that follows the *proved* rate, and its time limit counts only the time for which it is closed. Steady, equal rates of two connections show a full link despite stalls.

Failures, on 6e7017c. The last column has 42 earlier failing scenarios with slow uplinks and without bursts, two seeds each.

| Variant | This scenario, of 6 | `raw-certificates`, of 6 | `withheld-leaves`, of 6 | Of 84 |
|---|--:|--:|--:|--:|
| Before | 6 | 3 | 0 | 22 |
| No local proving | 6 | 0 | 4 | |
| Two failures | 6 | 0 | 0 | |
| and steady rates | | | | 20 |
| and a window from 1,000 KiB | | | | 13 |
| and dropping the queued votes of an earlier slot (not kept) | | | | 14 |
| **A window from 512 KiB, with the last second's round trip** | | | | 12 |

The last row ran on a later commit. The window uses a recent round trip, because the 16 s minimum would throttle a fast link whose route has become longer.

**Cost.** A distant fast node needs a few more round trips for its first large broadcast after a start. Withholders delay a large host for one more round. A link that falls while idle keeps its old window until it is measured.

**Why it is not merged.** With it, `scenarios/regressions/slow-uplinks-burst-with-faults.toml` reaches lag 4 on its own seed: 1 of 12 seeds, against none. In that run all links are measured from the first slot, and the lag follows slow fetches of blocks in slots 21 to 23. So the attempt may only have moved another failure; that was not established. This scenario also still fails 4 of 16 seeds with it, in the traced ones mostly by [raw certificates](bug-raw-certificate-loop.md). It was not run on processes.

**Test.** `known_issue_a_large_host_proves_its_votes_in_time_after_an_outage`.
