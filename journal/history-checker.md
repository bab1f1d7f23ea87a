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
