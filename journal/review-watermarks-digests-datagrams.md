# Review of the lock as a watermark, digests, datagrams and changed tests

A model that wrote none of this code read it at 7211e36. It ran no node as a process; what it ran is named below.

## The saved lock as a watermark (382a0d0, b1d6c1c)

Crashes and power losses are safe: the combined watermark uses only fsynced values, each save includes it, and the raised target and proposal slot only forbid more.
Exports, imports and `verify-data` use it, a backup has no watermarks, and a handover only raises rounds.

**One find: a redundancy was lost.** From a confirm vote to the next save of the watermarks, under a slot, only the newest copy of the lock recorded the vote's source.
After a stop in that time and damage to that one file, the directory had no `data_loss` flag, and the signer released the vote 4 → 8 around its own 6 → 7. It refused after damage to the
older copy, and with `apply_lock` disabled. This was shown on the signer and a memory disk. By reading, it is an unmarked rollback: leases still refuse the vote below a third of such
stake, and an audit log reveals it. Also by reading, a start that discarded a lock without its block forgot that source too. 743b911 fixes both, with a second file for the lock.

The model check was not extended, although the text of R5 changed. Its guard has no stored form, so it could not show this. It needs a restart that reads the lock and the watermarks
separately, and damage to either.

## Digests (4fb8600): no find

A signature covers the chain, the round with its epoch, the signer, the report and the pre-votes. Only rounds within a slot of the current one are read, with the current set's keys.
A report counts only for the boot id that has answered a probe, and an old one raises nothing. Batch and single verification accept the same signatures (ZIP 215), so a faulty signer cannot
get an honest collector excluded. The lease model replays reports, and has an ablation for unsigned ones.

## Coded datagrams (52ca56f): no find

Keys are new for each connection and direction, sizes and offsets are checked before use, and a repeated shard has no effect. 3,330 chunks, 30 for each source count from 1 to 111, decoded exactly.
Two remarks, by reading: a replayed datagram counts as received, so it can hide loss; and the 4 MiB of shards are a limit for each connection, with none for the node.

## Changed tests, against 0dbdeb2

| Weaker at 7211e36 | What restores it |
|---|---|
| `raw-certificates` and `uplinks-of-5-mbit` were known issues that searched 60 seeds. As regressions they run one seed each, which may have passed before. | A seed that fails without the fix, or `check_seeds`. `raw-certificates` passed 24 of 24 seeds here; the other was not run. |
| `a_loaded_bare_quorum_in_distant_sites_tolerates_delay_loss_and_skew` runs one seed, for the same reason. | The same. |
| `known_issue_..._conflicting_batches_...` now removes the uplink limits in its control, and no longer the Byzantine faults, so it does not show that the batches are the trigger. | A control without the Byzantine faults, or another name. |
| Not listed: `renders_blocks_exactly_as_serde_does` builds its expected rows with `BlockPayment::new`, which the renderer also calls. | Set the fields in the test, as before. |
| Not listed: the payroll tests went with their code, from 41 to five and a model test. The five cover lost and false answers, but no slow link and no failover to another node. | One test of each on lanes. |
| `a_corrupt_payment_is_never_served` damages a key instead of an amount. | Damage both. |
| Schemathesis, new routes only: `/v1/transactions` has 15 examples instead of 50 and accepts 200 for invalid input, as does the lane route. Neither can fail for accepting bad input. | 50 examples, and an invalid lane without the fixed key. |

**Restored since:**

- `raw-certificates` runs seeds 1 to 48, `uplinks-of-5-mbit` 1 to 20, and the loaded bare quorum 1 to 16. All pass, in 54, 66 and 65 core-seconds. None was run without its fix.
- The known issue of conflicting batches has its earlier control and subject again: the whole network exceeds the lag limit, with lag 6, in a seed that passes without the Byzantine faults.
- The block's expected rows are set field by field, and the corrupt payment has a damaged key in one run and a damaged amount in another.
- `a_payroll_fails_over_from_a_killed_node_and_pays_each_row_once` kills the node that handles the first submission and drops its response. A second command starts at the killed node.

**Still weaker:** no payroll test has a slow link, and Schemathesis is unchanged.

**As strict as before:** the egress estimate (an equally narrow range around the new rule), the proposal slot, 14,000 + 4,000 payments, the 640,000 bytes, the account's JSON, the dashboard's
recipient, the OpenAPI clients, format 6, the offsets and the intake tests, the skipped `expiry-cache/`, the recipients of a new lock, `skewed-healing`, fsyncs of 2 s, the tests of loss, and
the released fixtures (8cf7529), which still compare the chain id and every byte of the released columns.

**Not listed, and sound:** the cluster's random faults also damage `.keys` files, so their seeds draw other runs; the merchant's payroll is killed after its first answer; the handshake's
mutation test accepts other versions; and the load generator may finish late (049f230), after all payments have expired.
