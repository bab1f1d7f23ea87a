# Second review of the safety code and of the changed tests

A model that wrote none of the code read it against the rules, from 6266c6c up to 9ab5a88, and the changed tests up to fe319eb. This is one reading, not a proof. Only the fixed faults were reproduced, each in a model or a unit test and none on real processes. Every other verdict is an argument, and model-labelled.

## Scope

| Area | Read |
|---|---|
| R5, R7, R19 | Recovery, its wait, readiness, `accept-checkpoint` and its probe, the signer and its stale work, the format marker |
| R18, R20 | Handovers, stored proofs, the viability check, a joiner's index, both halves of `may_stop` |
| Certificates | Limits, minimization, both tallies, sparse signer sets, the TypeScript finality proof |
| Sync and storage | State differences and their server, body parts, the chain's view, the block writer, replay by outcomes, execution |
| Pool | Admission, requests, the acknowledgement rule, surveys, relays, reception, reports, sweeps, manifests, the log, the wire format |
| API and commands | The wait index, statements, the payer's log, row matching, ambiguous rows, output files, `status` |

Not read: the upload scheduler and most of the transport, the planner and the rest of aggregation's rounds, the pool's fairness, repair and routes, download scheduling, HTTP connections and quotas, backups, the account index beyond its worker count, the clients' hedging, the dashboard, the simulator's network and CPU models, and the runner for several machines. New tests were mostly matched to their faults by name.

## Fixed faults

### R19's single wait allowed a double vote

The second wait of a repeated recovery had been removed [by argument](validator-set-changes.md#one-wait-for-two-recoveries). `RecoveryWaitModel` runs the real `RecoveryWait` on four nodes, with two ticks of 1 s from each phase of a slot, one unnoticed clock step, one restart of a peer, and an earlier process that has crashed or still runs. It found this at once:

1. Peer A answers the new process, and restarts. It has now forgotten that process.
2. Peer B answers. The code counted A and B as a quorum from this time.
3. A running copy still has A and C, and signs in the next slot.
4. C answers, recovery completes, and the wait has already ended.

It needs two running processes with one key, but 6266c6c's second wait covered it.

| Rule | Result |
|---|---|
| The first answer of each peer's process | The trace above |
| Intervals from the first answer to the last answered probe, in clock time | Still a violation, on equal timestamps |
| **Ranges of nonces with a common one, as in R7** | No violation in 1,645,169 states for a member and 1,374,184 for a joiner |

Five ablations each give a counterexample: the old set's quorum, a clock without R9, ignored boot ids, no common nonce, and a wait of 1 s.

The model assumes two things, as R7 does. The medians of all quorums agree, also across sets. And a copy stops once a quorum knows its successor. One that hears from nobody can in fact sign for the 3 slots of R9, which no wait of 2 s covers; that was so before.

### A minority could block a certificate by its size

Selection took the most stake for a byte. A single raw vote of a validator with over 1.5 times the honest stake ranks above honest raw votes, and with about 7 times above a leaf of 256. Votes for different sources cannot share a piece, and a node may send 32 sources. In the test, two of nine nodes with 31% of stake thus exceed the piece limit, and all honest votes together give no certificate. A finalizing vote has its own tally and is immune, so this needs one failed slot first, and the liars can then repeat it in every slot that falls back.

If the smallest selection exceeds a limit, a second one now ranks pieces by their share of the limits. Using only that ranking would change every healthy certificate, which the first ranking keeps small on the wire.

Both are greedy covers. Liars that hold single honest signatures could still build overlapping proofs that each rank just above the honest pieces. By a rough estimate that stays within the limits on 16 nodes, and is near them on 256. It was not tested.

### A restart dropped an observer's confirmed batch

Nothing authenticates an observer's batch that a member serves, so the observer's own batch replaces it. Both are then in the log, and the replay kept the first. A faulty member that forges an observer's next position, followed by a restart of the holders, lost an acknowledged payment unless the observer survived. The replay now replaces it too. 6266c6c has the same condition.

## Noticed and left

- A faulty *observer* can replace another observer's batch at a node that has it from a member or from its log. Observers' batches have no verifiable signature.
- A member that has pruned old blocks answers a removed node that it holds them. `may_stop` thus means that the new set wants no more blocks, not that an archive exists.
- Receipts that 6266c6c issued with a liar's oversized proof no longer verify; the changelog says to fetch them again. Honest ones are within the limits by a count of their pieces, and by one fixture.
- A server that omits an account which changed and changed back passes verification. The requester then serves wrong differences for heights inside its gap. Those are refused, so it costs time.

## The earlier faults

Each sentence of the 19 reported faults has a fix. All have a test, except these:

| Fault | State |
|---|---|
| `genesis` prints the first step | A test was added. |
| An acknowledgement rests only on an own batch | It had only `flood-resubmission.toml`, which 6266c6c fails and whose seeds 1 to 40 now pass. An assertion was added. |
| Data of 6266c6c opens whole | No test proposed a pending batch of its log. One was added, with hand-encoded bytes. |
| fjall spins during a compaction | One worker now. No test, because it is CPU time. |
| No unit file or entry point accepts genesis; the runbook's warning | True by a search. No test. |
| A payroll's ambiguous amounts and its list of bad rows | Tested through the balances file, which has the same parser. |

## Changed tests

| Change | Verdict |
|---|---|
| A plan's pieces: 16 became 56 | Weaker without cause: the three plans have 5, 13 and 25. Now 16, 16 and 32. Its time limit fell from 2,400 to 2,000 ms. |
| `a_full_queue_refuses_only_unknown_ids` was deleted | Its successor covers pending ids, but the refusal for a full verification queue had no test. One was added. |
| Verifications: 18 became 19 | The exact count of the new tree. |
| `twice_the_provers` | At 9ab5a88 it compares the same proving time as before; `mean_cores` has a new meaning. |
| The simulator's "lacks blocks" skips removed nodes | Weaker, with cause: peers disconnect them. Members are still checked. |
| The simulator stops a removed node after 32 slots, not 8 | It follows the runbook. No simulation fails if `may_stop` never comes. |
| One sender gets 96 of 100 new accounts, not 50, and 12 more at a second node, not 0 | Weaker, by design: that sender now has a quarter of all money. The nodes together admit 113. |
| No share of the backlog for each client | The mechanism was deleted. The queue is still fair by client. |
| A repeated request for a batch is served 192 times in a slot, not once | Weaker. Quotas bound it, and the upload scheduler drops queued duplicates. |
| A late confirm round "costs nothing" became "costs only its lateness" | The rule changed with it. |
| An origin's fanout of 16, and its second tree | Replaced by the tests of relays. |
| A stalled connection is replaced | It now checks a served request instead of a gauge, because metrics are served at the limit. As strict. |
| An edited payroll is no longer refused for "other rows" | By design, with new tests. |
| The OpenAPI test accepts 400 for a statement | Weaker, with cause: a schema cannot exclude a reversed range. |
| Merchants of the wallet load share HTTP/2 connections | A new measure, so nothing became weaker. It models a proxy, and says nothing about one connection for each merchant. Answers for unacknowledged payments are not checked. |
| The final reads ask each node for all ids in one request | Every node still answers for every id, and each id is read singly once. |
| Random scenarios have more faults | Stricter, but a seed now draws another scenario, so only pinned files are regressions. |
| The black-box checker allows refusals in the slot before a block that is 90% full | Weaker, with cause: its runs now draw small block limits. The deadline of acknowledged payments is unchanged. |
| The load generator sends retries apart from first attempts | An easier workload. On congested links, one payment that is pending at a peer makes its whole request undecided. Both shipped clients still mixed the two, so scenarios no longer measured what they do. They now keep a call's retries apart from new payments, and each has a test that failed first. |
