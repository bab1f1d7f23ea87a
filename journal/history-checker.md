# What the checker counts as healthy, and as evidence

The lag promise covers "each healthy node of a connected quorum". The checker must decide who that is, and every lenient choice hides a class of bugs.

## Health comes from the faults, not from the nodes

The simple option is to check only nodes that say `ready`. Then a node that hangs, or that calls itself `syncing` whenever it lags, passes. So health is computed from the injected fault windows alone, and silence is a violation: a healthy node must give a `ready` status every 3 slots.

A node that returns from a pause or from a minority side is far behind through no fault of its own. It first got the same 4 slots as a network that regains its quorum, which [hid stalls](strict-checks.md). A restarted node is checked from its first `ready`, which must come within 10 slots; without that limit, a node that never recovers would pass.

Delay and loss have no natural boundary. Treating every target as unhealthy would leave `target = "all"` unchecked, and treating none so would demand lag 3 from a node that loses every packet. The limits, 200 ms and 5%, are a choice and not a measurement.

## Statuses are checked without clocks

Asking all 16 nodes about each of the 837,000 payments of `customer.toml` would be 13 million requests. Every payment is instead compared with a replay of the finalized chain, and the merchants' own queries are the sample of statuses: 616,209 answers and 101,632 balances in one run. Each answer records a height that the same node had reported before the request. `pending` or `unknown` is wrong exactly if the chain had decided the payment by that height, so "terminal for ever" needs no timestamps.

A request without an answer is recorded as indeterminate, not as refused. Otherwise each kill would produce false reports that a refused payment is in a block.

## Faults

- A rollback copies the data directory while the node runs. Stopping the node for the copy would add a pause that the scenario did not ask for, and a real backup is just as inconsistent.
- Binding port 0 and releasing it would let an outgoing connection take a node's port while the node is down. Ports come from below the ephemeral range, and a UDP socket with the same number reserves each against other launchers, with no lock files to clean up.

## Findings and a wrong guess

- The real-process tests at first required every valid payment to be finalized. In `quick/disks.toml`, 8 of 11,162 acknowledged payments expired. That is within the promise (dropped, with an explicit status), and probably they were only on the lost disk. The test then required 99%, which excused any 110 payments, whatever had dropped them. Batches now go to the send queues before the acknowledgement, but nothing waits for a peer's receipt, so zero is still not guaranteed. The test now excuses only payments that the affected node acknowledged in its last 250 ms (`expired_with_disk`). With seeds 32 to 43 on `81acc45` (debug build, load average near 100), eleven runs had no expiry, and seed 34 had 5 of 11,172, all inside that window.
- `overload.toml` on commit `1d5ae18`, with about one core for each node, forked at slot 30. Three nodes and five nodes then voted for their own branches under one lock for the remaining 31 slots, 90 s of them after the load had ended. Nothing unsafe happened, but finality never resumed. The audit logs showed it; the nodes' logs said nothing.

## Size

Synthetic records for the size of `soak.toml` (11 million payments and as many queries) took 2.5 GiB. `slotfin check` needed 1.9 GiB of memory and about 70 s of CPU time in a debug build.

## Exact terms of the report and of two faults

- **Finality latency** runs from a payment's scheduled send time, through retries, until its block arrives on the event stream of one node, other than the entry node, whose lag is checked at that time. The payment's id picks that node; in the 4 slots after a window without a quorum, the first other node counts. A valid payment that is never finalized counts as infinite (`null`), unless it was refused above the capacity.

A violation's `kind` is `safety`, `incomplete_run`, or one of the time limits: `lag`, `slow_recovery`, `not_ready`, `overdue_payment`, `unresolved_payment`. A check lists 20 violations of each kind, and counts the rest.

| Key of `drift` | Each quarter's value |
|---|---|
| `finality_latency_ms` | `p50`, `p99`, `p999` and `max` over all its payments, those during faults included |
| `latency_p50_ms`, `latency_p99_ms` | the median of that percentile over periods of whole slots (at most 300 in a run), which short faults do not move |
| `rss_mib`, `max_rss_mib`, `open_files`, `max_open_files` | the median and the maximum over all samples of all nodes |
| `data_bytes`, `max_data_bytes` | the median and the largest data directory at its end; `null` after `slotfin load` |

| Fault | Effect | Extra keys |
|---|---|---|
| `rollback` | kill, restore a copy of the data directory, restart. The copy is taken from the running node, at time 0 at the earliest. It overwrites the files in place, unless `detected` replaces them, which sets the [`data_loss` flag](../docs/storage.md#the-data_loss-flag) | `rollback_s` (30), `detected` (false) |
| `duplicate` | only in the simulator: a second process with the same keys, on a machine that no other fault targets. A superseded process exits. At the end, the second is killed and the first restarted, after `mark-restored` if it has exited. With a `pause`, `kill` or `partition` of the same node, the first is a replaced process or directory that returns | `disk` of the second: `empty`, a `copy` with the flag, or a `snapshot` without; `second_s`, after which it is killed |

## The present report and checks

A **connected quorum** is a set of healthy nodes with two thirds of stake, in which each can send to each. It follows from the injected faults.

| Condition | Its nodes count toward the quorum |
|---|---|
| Down, paused, duplicated or Byzantine | no; they count again from the fault's end |
| The [`data_loss` flag](../docs/storage.md#the-data_loss-flag), after an injected disk loss or as it joins | no, until its `sync_state` leaves `recovering`; its own limits apply whenever the others are a quorum |
| Partition, one-way too | only together with the nodes on the same side of every partition |
| `delay` | up to 200 ms with jitter (a twentieth of a slot), on top of any `site_rtt_ms` |
| `loss` | up to 5% |
| `clock_skew` | below 1 s |
| `slow_prover`, `bandwidth`, a low `node_mbit_s`, overload | always: nodes must shed work or refuse payments instead |

The lag limit applies to the network whenever a quorum is connected, except for 4 slots after a window without one. It also applies to each node of the quorum. A node that returns is exempt for as long as it was away, 4 slots at most, and a restarted one until it is `ready`. A further fault suspends a timeout and does not reset it.

- **Finality latency** runs from a payment's scheduled send time, through retries, until a node of the quorum other than the entry node reports its block; with wallets, until the merchant knows. A valid payment that is never finalized counts as infinite (`null`), unless it was refused above the capacity.
- **Lag** is `head.slot - finalized.slot`, and **clock lag** is `current_slot - finalized.checkpoint_slot`, sampled every 100 ms. The network's lag uses the latest finality that any honest node has reported.
- **Recovery** is the time, in fractional slots, from the end of a window without a quorum until every node of the quorum has finalized a checkpoint of a later slot.

| Key of `report.json` | Meaning |
|---|---|
| `passed`, `violations` | the verdict, and a `{check, kind, message}` for each broken promise |
| `name`, `network`, `prover_profile`, `overrides` | what ran |
| `payments`, `invalid_payments`, `finalized_tps` | `offered` = `acknowledged` + `refused`; then `finalized`, `declined`, `expired`, `unresolved`. `overdue` ones fail `inclusion`; `other_expired` ones do not |
| `finality_latency_ms`, `admitted_latency_ms` | `p50`, `p99`, `p999` and `max` over offered and over acknowledged payments |
| `finality_after_acknowledgement_ms`, `pre_fault_latency_ms`, `honest_entry` | the same from the acknowledgement, before the first fault, and without payments that only Byzantine nodes acknowledged |
| `send_delay_ms`, `acknowledgement_latency_ms`, `refusal_latency_ms` | from the scheduled time to the first attempt, the acknowledgement and the last refusal |
| `failed_attempts`, `refused_above_capacity` | failed attempts by error code; refusals that are left out of the latency |
| `max_lag_slots`, `max_clock_lag_slots`, `max_recovery_slots`, `lag_checked_share` | as above, and the share of the run in which the lag limit applied |
| `slots`, `slot_stages_ms` | counts of slots by outcome, and when each stage ended |
| `longest_job_ms`, `longest_modelled_job_ms` | the longest proving job in wall time and in CPU time |
| `node`, `disk_growth`, `drift` | resource use; `drift` has it and the latency for each quarter of the load |
| `faults`, `changes`, `followers` | the times of each fault and its recovery, of each change, and each follower's delay |
| `merchants`, `cross_check` | merchants' waits; the delay of real waits and streams after the event that ends the latency |
| `generator` | `fell_behind` if the generator was late; the latencies then include its delay |
| `checked` | how much evidence the verdict rests on |

| `check` | Fails if |
|---|---|
| `agreement` | two nodes finalize different blocks at one height, a chain is not linked by parent roots, or an event stream skips a height |
| `durability` | a node's finalized height falls across a kill or a pause, or between `ready` answers across a wipe or a rollback |
| `payments` | an acknowledged payment reaches no terminal status; a status or a balance differs from a replay of the finalized chain; an id is included twice or outside its expiry window; a payment that was only ever refused is included; a bad signature is accepted |
| `inclusion` | a payment that a non-Byzantine node acknowledged is in no finalized block after 5 consecutive slots with a connected quorum, unless its expiry slot ended first. No fault of the entry node alone excuses it. The one exemption is disk loss around a window without a quorum, if those nodes and the ones absent in the 5 slots include the entry node and hold two thirds of stake (above 128 nodes, over a third) for more than a slot: they may be all its holders |
| `liveness` | the lag or clock lag of the network or of a checked node exceeds 3; recovery exceeds 4 slots; a healthy node gives no `ready` status for 3 slots; a restarted node is not `ready` after 10 slots in a quorum |
| `signatures` | an honest validator signed a double vote, a surround vote or two proposals for a slot |
| `run` | a node exited by itself or gave an answer outside the API, a [host or generator](../docs/scenarios.md#separate-machines) delivered no results or stopped too early, a merchant's wait failed, or the run recorded no blocks, payments, balances or audit entries |
