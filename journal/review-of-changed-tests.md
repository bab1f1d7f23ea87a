# Review of the tests changed from 23796ab to f5cdae3

**Problem.** A replaced test must be as strict as the old one, and a new one must not fail by chance. A model that wrote none of these
changes read each changed test, scenario, checker and generator, and each new test with sockets, threads or clocks. The verdicts are model-labelled.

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

## New tests

- **Two tests of address records hung if their nodes took over 500 ms to start.** The harness's clock stands still, so a node's empty first record and its
  replacement had one sequence. A peer that had fetched the first never took the second. A sleep of 1.5 s made both hang. They now advance the clock, and pass with that sleep.
- The test of a record from the future corrected it before any peer could request it. It now waits 2 s, and fails if the limit on the sequence is raised.
- The test of private addresses assumed that a third node never loses a session. That node may no longer dial the address.
- The stop check's test tolerated one needless refusal, although its 24 seeds have none. It now tolerates none, and [seed 192 is traced](stop-check.md).
- **Open:** `one_node_that_is_not_ready_fails_the_run_and_the_others_are_measured` fails if the machine stalls for the 5 s before time 0.

The 13 new or rewritten tests on node processes passed 6 runs with freezes of up to 2 or 5 s. So did the scenario with followers. The upgrade scenario and
the open test above passed 2 each, with freezes of up to 2 s. So few runs exclude only frequent failures.
