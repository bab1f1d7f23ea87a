# Tests that failed now and then

## Problem

Two CI runs in a row failed in one real-time test each, and about two of five full runs failed somewhere. The CI machine has 32 virtual
cores on a shared host, is up to twice as slow, and stalls for seconds. The goal is one failed run in fifty.

## Method

Each test with sockets, threads or clocks ran as its own process, many at once, on a machine with a load average of 100 to 500.

| Mode | Disturbance |
|---|---|
| Busy | Only that load |
| Freezes | `SIGSTOP` and `SIGCONT` to the test's process tree, or to a random part of it, for 50 ms to 2 s about every 2.5 s |
| Aimed freezes | Four freezes of up to 3 s, spread over the test's own duration. A test of 50 ms otherwise meets none. |
| Slow `fsync` | A preloaded library delays 3% of the calls by 0.3 to 1.5 s, and 22% by up to 100 ms |

Failures in runs, before and after the fixes, without the runs that traced the first test below:

| Tests | Busy | Freezes | Aimed freezes | Slow `fsync` |
|---|---|---|---|---|
| The crates with sockets or threads | 0 in 18,398 | 1 in 2,973 | 21 in 2,452 |  |
| Tests on processes | 0 in 1,760 | 1 in 759 |  | 2 in 604 |
| Quick scenarios | 0 in 21 | 0 in 53 |  | 0 in 23 |
| Whole suites of `tests/` and `clients/` | 0 in 20 | 0 in 24 |  | 0 in 8 |
| Files of TypeScript tests on mocks |  |  | 0 in 250 |  |

A test on processes ran about 10 to 50 times, and a suite about 10 times. That is too few to show a rate of one in fifty for a whole run.

## The coded datagrams that never started

`a_long_path_carries_datagrams_only_once_it_has_loss` failed 11 of 240 runs. **The first guess was wrong:** that the path's least round trip
was stale, so that it counted as congested. Each failed run ended with a queue of at most 12 ms. A second guess, a UDP port in use, was
wrong too: it failed in a network namespace of its own.

In all 11, a node's estimate of its uplink had fallen from 1,000 to between 7 and 35 Mbit/s within 2 s of the onset of loss. Below 192 Mbit/s
nothing is coded. With one peer, the path is the uplink, and a slow receiver hides the sudden release by which [a stall is recognized](bug-fast-link-measured-as-slow.md).

The product's fault was that the estimate stayed low. Each burst of 225 kB waited long enough to start a probe, and ended before that probe
did. Such a probe cannot outlast a retransmission, so it showed no gain. It still reset the timer of the probes with padding, which could.

| Change, by itself | Failed | Over 20 s |
|---|---|---|
| None | 7 of 120 | 32 |
| Only a whole probe postpones a probe with padding | 0 of 240 | 64 |
| The test has an idle third node, so one path cannot lower the estimate | 0 of 60, and 0 of 60 with freezes | none over 30 s |

Both are kept. The first leaves a recovery of about 35 s, because the least delay from before the longer route lasts for up to 32 s, and a real
CPU can still be slower than 192 Mbit/s. In the simulator, `short_bursts_on_a_lossy_path_do_not_keep_an_estimate_low` needs 9 s with the
change, and fails its limit of 12 s without.

## The other causes

| Cause | Found by | Fix |
|---|---|---|
| A raw submission expected its answer within 850 ms, or a turn in the queue within 300 ms | 2 of 485 process tests, with freezes or a slow `fsync`; 11 of 16 runs of two pool tests and 2 API tests with aimed freezes | Send the same payment again, as the API prescribes. The fake node has the timeout only in the tests of it. |
| The TypeScript and Python suites reserved ports on 127.0.0.1, and the Rust launchers, since nodes have a UDP socket, on a multicast address | Reading. A namespace for each test had hidden it, so later rounds shared one. | One address, and a test that compares the three |
| A test polled a block until it was pruned. One request before the pruning kept it in the API's cache. | 1 of 6 with a slow `fsync` | Wait for `first_retained_height` |
| Schemathesis put heights, slots and times from responses into later requests, despite its seed | Comparing the requests of two runs | Only its stateful phase uses responses. The requests for statements, changes and handovers are now equal in two runs. |
| With `max_connections` of 1, a test's request for the metrics could replace the connection under test | 6 of 80 with aimed freezes | A limit of 16, and an assertion on the count of connections: 0 of 160 |
| A pause of the process counted toward the peer's stall timeout | Aimed freezes, and reading | The halves of the timeout are separate timers |
| Several freezes used up a timeout of the product in the tests of a crossed dial and of a 413 | 5 of 14 and 1 of 8 with aimed freezes | [An attempt is repeated if it has outlasted that timeout](review-of-changed-tests.md#two-tests-that-failed-under-freezes) |

Nine simulations gave identical reports in separate processes with 1 and 7 threads. That was not compared across CPU features.

## Open

The scenarios kept the lag limit through freezes of up to 4 s, so the checker does not measure stalls of its host. A longer stall can fail them.
