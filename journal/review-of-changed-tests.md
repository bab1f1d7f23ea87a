# Reviews of changed tests

**Problem.** A replaced test must be as strict as the old one, and a new one must not fail by chance. A model that wrote none of these
changes read each changed test, scenario, checker and generator, and each new test with sockets, threads or clocks. The verdicts are model-labelled.

## From 23796ab to f5cdae3

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `syncing_nodes_serve_each_other` has one block, not three | No | **No.** With three blocks the whole history may take 7 s, not 6. Finality must take under 4 s, which is new. [Since restored to 6 s](catch-up-on-slow-links.md#redirects-by-load). |
| Submissions are repeated after 504, 429 or 503: process, driver and OpenAPI tests | Yes, it needed an answer within 850 ms | **No.** A first attempt that always fails would pass. |
| Schemathesis reuses no values from responses outside its stateful phase | Yes, its requests differed between runs | **No**, fewer requests name existing objects. Its checks of invalid input are stricter. |
| `starved-large-transaction.toml` is replaced by a unit test | Yes, it passed without its rule | For the rule, but not end to end |
| Random transactions draw a block limit of 300, not 100 | Yes, 100 is now refused | Yes, for the allowed limits |
| `large-transactions-in-small-blocks.toml` is deleted | Only its limit | Restored at 300 |
| The block limit's table has two more slow executions before the halving | No, the rule changed | **No.** The limit may react two blocks later. |
| Two known issues expect a lagging node or an overdue payment | Yes, the failures became milder | Yes, but nothing asserts that the network no longer lags beside conflicting batches |
| The coding tests have an idle third node | Yes | Yes for coding. Only the simulator now covers the recovery of a low estimate. |
| A run on separate machines starts without a few nodes | | Yes, it still fails |
| Deferred changes, separate acceptances, the snapshot fallback, the fake node's timeout, port reservations, three scenarios that became regressions | | Yes, or stricter |

### New tests

- **Two tests of address records hung if their nodes took over 500 ms to start.** The harness's clock stands still, so a node's empty first record and its
  replacement had one sequence. A peer that had fetched the first never took the second. A sleep of 1.5 s made both hang. They now advance the clock, and pass with that sleep.
- The test of a record from the future corrected it before any peer could request it. It now waits 2 s, and fails if the limit on the sequence is raised.
- The test of private addresses assumed that a third node never loses a session. That node may no longer dial the address.
- The stop check's test tolerated one needless refusal, although its 24 seeds have none. It now tolerates none, and [seed 192 is traced](stop-check.md).
- **Open:** `one_node_that_is_not_ready_fails_the_run_and_the_others_are_measured` fails if the machine stalls for the 5 s before time 0.

The 13 new or rewritten tests on node processes passed 6 runs with freezes of up to 2 or 5 s. So did the scenario with followers. The upgrade scenario and
the open test above passed 2 each, with freezes of up to 2 s. So few runs exclude only frequent failures.

## From 0ebc288 to the release

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The stop check's window of finality is 20 to 44 s after the stop, not 12 to 36 s | For two new seeds, which finalize once more after 12 s and then halt | **No**, the old seeds had a new timing. Restored: every seed is judged in both windows, and those two are named. |
| The back-pressure experiment has periodic control packets, and a queue that drains | No, its five tests pass unchanged | **No**, their workload changed. Restored: only the new test has the new link. |
| The test of snapshot sizes omits the snapshots that the bound on a restart's replay forces | No, the rule changed | **No**, by design: the snapshots of a large state may write more than its blocks. A new test fixes the bound at 16 million payments. |
| Unproven addresses are dialed every 2 or 10 s, without a back-off to a minute | No, the rule changed | Yes for the new rule: exact times, and the same 60 rounds in 600 s under a flood at 1,000 members. A network of up to 200 allows five times as many. |
| A new job time goes to 18 peers, not 499 | No, the rule changed | Yes. New cases cover the next proposers, networks of up to 131 hosts, and readiness. |
| The known issue of a sync without proofs is a regression test | Yes, no bounded sync could have `tip + held blocks == 80` | Yes: exactly 16 held blocks, not up to 32, and the history afterwards |
| The fallback from a lost snapshot holder restarts node 0 from a snapshot of its tip | Its set-up, since a restarted node now serves a state | Yes, with the same fault and assertions |
| The black-box scheduler also counts a new fault's restart margin | No | Yes. Without an upgrade, 150 seeds give the same faults as before. |
| The black-box workload reserves 32 wallets, and its checks have a new ledger | No | Yes. CI has 1,968 wallets for double spends, not 2,000. Decline codes, freezes and signers are checked too. |
| The simulator charges large networks 1.4 times the CPU time | | Stricter, with the same limits |
| Earlier, in 45f74d0: the HTTP/2 test allows 16 connections, not 1 | Yes, its request for the metrics could replace the connection | Yes. Its 200 waits exceed either limit, and it asserts that they use one connection. |
| The history within 6 s, statements after pruning, a rebuilt payment index, a follower's readiness, the pacing of history, direct requests, large blocks, the signer's fixtures | | Yes, or stricter |

The seven new tests with sockets or processes assert no upper bound of a duration. The six of the API passed 12 runs with up to six freezes of 2.2 s,
and the follower's process test passed 10 with freezes of 3 s.

### Two tests that failed under freezes

A pause of the host can use up the 2 s for which the API discards a refused body, or the 2 s after which a silent session ends. The product is then
right to close the connection. Both tests now repeat an attempt that has failed after at least 2 s; an earlier failure, or no success within the
harness's timeout, fails the test. A configurable timeout would have changed the product for a test's sake.

| Failures with up to six freezes of 2.2 s | Before | After | Without the rule under test, and without freezes |
|---|---|---|---|
| `a_client_that_sends_a_whole_oversized_body_still_reads_its_413` | 18 of 40 | 0 of 40 | fails in 0.1 s |
| `a_crossed_dial_does_not_end_the_preferred_dialer_s_session_however_late_it_starts` | 19 of 40 | 0 of 40 | fails in 0.9 s |

Another model read the changes to the crossed-dial and 413 tests. Each repeats an attempt only if it lasted at least the product's timeout of 2 s, and still needs one attempt to pass. So they are as strict, except toward a fault that shows only in attempts of over 2 s.
