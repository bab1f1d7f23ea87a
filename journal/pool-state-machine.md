# The pool as a state machine

The pool was a locked structure around which the node and the simulator each sequenced queueing,
verification, sealing and the log. The simulator therefore ran neither the queues nor the CPU pacer, and
every overload failure had added a threshold of its own.

Since 68b3239 the pool has one owner. Verification and log writes are `Work`, readers get a snapshot, and
timeouts use monotonic time. The index of payment ids is the one exception: it is shared behind a
read-write lock instead of being copied into each snapshot.

## What was deleted

| Deleted | Replaced by |
|---|---|
| The pool's lock, `Intake`, `ReceptionQueue`, the queue of restored batches | The state machine and its `Work` |
| The queue quota, two queue timeouts, `ClientShare`, the CPU pacer | One queue that serves clients in equal shares, with one timeout; thread priorities |
| The congestion pause, three backlog thresholds, a second expiry margin, the usage sketch | One backlog level for each sender, [by balance](fairness-by-balance.md) |
| Three checks of state limits | One |
| `PeerQuotas`, `OriginPenalties` | `PeerTable` |
| `InboundLinks`, `served_ids`, `is_uplink_stalled` | The upload scheduler, and a quota in `PeerTable` |
| Removal of each finalized payment | Removal of whole batches |
| The public sample of receipts | [Surveys](payment-relays.md) |
| The block limit's lag rule and ceiling | Additive increase, multiplicative decrease |

They were deleted together and then swept, not one at a time, so the sweeps do not show which deletion
caused which change below.

## Deletions that failed

- **The drain rate.** With admission derived from the block limit alone, a shrinking limit left admitted
  payments overdue. Admission uses the measured rate again (89fa92c); the block limit does not.
- **The share of a faulty origin in a block.** Without it, the flood regressions fail.

## Measurements

| | Before | After |
|---|--:|--:|
| `byzantine-flood.toml`, honest p99 (8 hosts of 8 cores, one run, 89fa92c) | 8.29 s | 5.89 s |
| Acknowledgement p50 / p99 at 3,000 tx/s (the same hosts, 56 s) | | 30 / 49 ms |
| Largest finality lag, simulated with `--cores 2`: flood, capacity, overload | 47, 10, 7 | 2 to 3 |
| `overload.toml`, simulated p99 | 7.6 s | 8.35 s |
| Restart on a slow uplink, simulated p99 | 10.5 s | 13.3 s |

With two cores, the floor of the block limit has to scale with its maximum, and the niceness of busy
verification threads matters in both directions: 2 and 14 each failed a scenario, 9 passes.

`cargo bench -p slotfin-ledger --bench stages`, for each payment, on a busy machine:

| Stage | Measured | Roofline |
|---|--:|--:|
| Removal | 20 ns (513 before) | 25 ns |
| Reception | 1.02 µs | 0.47 µs |
| Admission | 1.95 µs | 0.49 µs |

Admission is four times its roofline. Its profile is flat: the largest part in the pool is the cache miss
on each sender's usage, which is looked up one payment at a time.

## Open

- A host with more than two thirds of stake acknowledges alone, so it can admit a burst faster than its
  uplink carries it. Seeds 5250 and 7994 of `simulate --random` showed that. They pass now, but
  nothing in the pool addresses it.
- **Known failure:** in `simulate --random --changes --seed 903296`, conflicting batches on slow uplinks
  cause a clock lag of 5 slots. It was 17 until equivocating origins were restricted and only their batches
  that a quorum holds were proposed. Two ideas gained nothing: not requesting queued batches under
  congestion, and no repair while finality lags.
- One real run of `fleet/catch-up-many.toml` (48 nodes, 89fa92c) passed with an acknowledgement p99 of 2.05 s
  and a maximum of 32 s. The cause is unknown: shortened to 64 s and simulated with one payment in 60, it has
  597 ms and 8.6 s, and with 32 nodes, which need no relays, 411 ms and 3.9 s. One suspect is that an
  origin with a full send window neither repeats a batch nor extends its survey.
- `tests/blackbox/run.sh --nodes 6 --seed 938411263` (ec1fdba) left 2,168 acknowledged payments overdue: after
  three failed slots, blocks were at 40% of the maximum and grew by a 32nd of it. The limit now grows up to four
  times as fast while more than a block waits. A unit test covers that arithmetic, but the run was not
  repeated, and a limit that has fallen further can still make a full backlog overdue.
- Without a backlog or congestion, a payment is admitted during its expiry slot, whose block is usually
  proposed already. In one run with power loss and partitions (756151d), 1,563 of 1,721 acknowledged payments
  that expired were of this kind. Refusing them in `check_expiry_margin` changes the API's documented answers,
  so the manual and both checkers would have to follow.
