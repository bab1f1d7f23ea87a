# Open: small faults of reloads, the API's description, the proxy and the dashboard

Testers (models) found each on processes. No fix has been tried.

| Fault | Cause | Fix to try | Expected-failure test |
|---|---|---|---|
| A transaction's receipt violates `/openapi.json` | Its entry has the amount 0, under the schema of a submitted payment | A schema of its own | `known_issue_the_receipt_of_a_transaction_may_have_the_amount_0` |
| Two generators make no complete client | An `allOf` inside `Operation`'s `oneOf`; descriptions beside `$ref` in `BatchItem` | One object for each variant | `known_issue_each_operation_is_described_as_one_object` |
| SIGHUP installs an expired certificate | `TlsCertificate::read_files` checks only the key | Check the validity at a reload; export the expiry | `known_issue_an_expired_certificate_is_refused` |
| An observer keeps its replaced identity after SIGHUP | No epoch names it, so the first seed stays in use | Make `key_file` the first seed | `known_issue_a_reload_does_not_ignore_the_replaced_identity_of_an_observer` |
| A joining node runs `key_command` again | It starts over to take its index | Pass the keys across the `exec` | `known_issue_a_joining_node_runs_its_key_command_once` |
| A `key_command` that leaves an agent prevents the start | The node reads to the end of the pipe | Stop reading at the exit | `known_issue_a_command_may_leave_an_agent_running` |
| Caddy 2.11 answers a half-closed request with an empty 200 | It cancels the upstream request despite `flush_interval -1` | Unknown | None: the tests install Caddy 2.6 |
| In Chromium over HTTP/1.1, six tabs that follow accounts block a seventh | The client counts connections within one page | Share the count between tabs | None |

## The dashboard

Only the first has a test, `known issue: a lane by its name is no mistyped address`.

- `ADDRESS/NAME` is called a mistyped address. An expired payment is "not found". A stale node shows nothing of what the API still serves.
- At 390 px, amounts wrap into the next row, and an issuer widens the page. At 1280 × 800, a shared link shows under 60% of its result.
- An account lists 10 rows without saying that there are more, and loses the selection in each slot.
- A split, a mint and a seizure lack their reference. A block counts a transaction's headers and signatures as payments. A declined row is numbered from 0.
- The slot in which a paused node resumes is shown as slow, not missed. A follower without an upstream shows 0 tx/s.
