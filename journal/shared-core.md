# One core for the node and the simulator

The simulator had its own drivers. It verified proposals in the queue for proofs, ran three kinds of
chain job on two threads, and never ran the signer, the evidence file, the relay filter, the boot id
guard or broadcast pacing. The signer signed whatever the replica's watermarks covered, because the
replica's Byzantine test code needed it to sign twice.

## Shape

| Option | Verdict |
|---|---|
| One state machine that contains the replica, the chain and the pool | Not built: it needs one thread or one lock, so a large block would delay a probe. |
| A runtime trait under the node's thread loops | Not built: blocking loops need a coroutine for each thread of thousands of simulated nodes. |
| One `Effect` type, one `Work` type, and small deciders for the transport | Chosen. A driver is one `match` on `Effect`, plus its queues. |

The signer has its own `SigningGuard`. It saves the maximum of its watermarks and the replica's, which
hold the slots that R7 skipped. A refusal stops the node, because only a bug can cause one.

A prepared proof could stay in a table shared by the signer and the prover, but the proof and the release
finish in either order. `PreparedPartial` instead travels through the replica as an opaque value, and opens
only against the released raw votes from which it derives.

## Byzantine behavior

A wrapper around each state machine would repeat three interfaces. An `Interceptor` on effects needs one
method, because the results of work and the messages between state machines are effects too. The adversary
derives the public devnet keys itself, so no node hands out secret keys. Its second signatures therefore do
not appear in the node's audit log. The baselines use the same hook instead of `admit_duty`: they defer
`BuildBlock` and drop signing requests. They still replace the aggregator through a trait in the replica.

## Effect on simulated results

We compared eacad40 with the new core and the new uplink model, under the old protocol and the old checks.
Of 44 scenario files, 42 kept their verdict. `soak.toml` and the three largest fleets were not run.

| File | eacad40 | New | Cause |
|---|---|---|---|
| `proposer-cuts.toml` | fails, lag 9 | passes, lag 2 | Pacing; see below |
| `equivocators-lossy.toml` | passes, lag 3 | fails, lag 4 | Not isolated. Eight other seeds reach lag 1 to 2 before, and 1 to 3 after. |

We first took the change in `proposer-cuts.toml` for noise. Seeds 12 to 51 at `--payment-scale 500` say otherwise:

| Build | Seeds with lag above 3 |
|---|--:|
| eacad40 | 25 |
| New uplink (8648993) | 25 |
| Core and adversary (d3df43d) | 25 |
| Relay filter and boot id guard | 25 |
| Broadcast pacing | 5 |

The three middle rows have the same distribution of lags, so only pacing changes behavior. Real nodes have
always paced. We did not find how pacing weakens these cuts. That file alone no longer shows that split votes
are prevented; `proposer-cuts-masked.toml` still stalled.

The simulated p99 of `customer.toml` went from 5,641 to 5,595 ms. That of `byzantine-replay.toml` rose from
6.1–7.5 s to 9.0–13.8 s over seven seeds, and `replayers-regions.toml` no longer reported one. We assume that
a replayer's proofs starved its own batches on the stricter uplink: with replicated acknowledgements and the
pre-vote, the two files give 5.9 and 6.7 s.

## The simulator's CPU time

It rose, which misses the goal. For 48 random seeds on a heavily loaded machine, three runs each:

| Build | Core-seconds |
|---|---|
| eacad40 | 11.5, 12.0, 13.1 |
| New uplink | 11.9, 13.8, 14.5 |
| Core and adversary | 13.5, 14.8, 15.3 |
| Relay filter, boot id guard and pacing | 12.5, 14.8, 16.2 |

A steadier measure is the ratio of all `perf` samples to those in the protocol crates. It rose by 12%, of
which the uplink is 3 points. The profile is flat: only `memmove` is above 5%.

- Letting effects and small packets skip their queues (2c7bf21) gains 2% by that ratio, with identical reports
  for three seeds. Its first timing showed 22% and its second nothing, so CPU times on that machine mislead.
- Thin LTO showed no gain: 12.8 to 15.8 core-seconds against 12.6 to 16.4.

## Hand-written code that libraries replace

CPU time on a busy Zen 5 core, median of three runs of `cargo bench -p slotfin-crypto`.

**Vote signatures** (7606c30). Hashing once and multiplying with `blst` takes 28.7 ms for 256 keys, against
54.0 ms for separate signatures and an earlier 15 ms for our table. On four threads that is about 3.5 ms more
for each round, and no arithmetic on secret keys is ours any more.

**Payment signatures without IFMA.** 52a6108 has both backends, and ee8a4cc removes ours. µs for each payment:

| Batch size | Invalid | Ours | `ed25519-zebra` |
|--:|--:|--:|--:|
| 1 | 0 | 53.5 | 49.5 |
| 64 | 0 | 34.8 | 34.7 |
| 1,024 | 0 | 20.2 | 20.7 |
| 1,024 | 1 | 40.8 | 67.7 |
| 64 | 64 | 117.2 | 265.3 |

Valid batches cost the same. A batch with an invalid signature costs about twice as much. Honest peers never
send one, so only submissions pay that, and we preferred the library's verification equation to our own.

**Time slices** needed `unsafe` code, and [no gain was established](acknowledgement-latency.md).

## The present design

An effect sends a packet, passes an input to a state machine, queues blocking work or stops the node. The node and the simulator share these parts of `core`:

| Part | Decides |
|---|---|
| `LockedDirectory`, `InitializedDirectory` | The start-up sequence: which directories are refused, whether one was rolled back, and how the state machines are restored |
| `Effect` | Where each output of the replica, the chain and the pool goes |
| `Work`, `WorkerQueue` | Which queue runs an item, with how many threads, and what a full queue does |
| `Signer` | Whether a signature is released. It applies R5 itself, whatever the replica requests: the guard, the fsync, the audit line, and only then the signatures. |

In a node each state machine has one thread. The [simulator's page](../docs/simulator.md#what-is-not-simulated) lists what only a node runs. Tests wrap a node in an `Interceptor`, which sees every effect and received packet. A [follower](../docs/followers.md) is the chain and the API alone.

`Replica` routes inputs between parts with private state. Three of them decide how a round proceeds:

| Part | Decides |
|---|---|
| `VoteRound` | The phase of this node's vote in a slot |
| `Pacer` | The deadlines of a slot |
| `ControlPlane` | The recipients and route of each control message, including [digests](../docs/protocol.md#digests) |

One vote passes through these parts:

1. The replicas agree on a block in the pre-vote. Meanwhile each node signs and proves its own votes for it. They stay sealed in a `PreparedPartial`, which has no encoding.
2. The `Signer` applies the `SigningGuard`, fsyncs the watermarks, and releases one signature for each validator.
3. `aggregation` opens the leaf with them, merges the leaves on other nodes and broadcasts the top proofs.
4. The `Tally` of each node forms a certificate, and the replica has the chain save it as the lock.
5. Once a quorum's statuses report that lock, `LeaseProtocol` issues the `SigningPermit` of the confirm vote, and the confirm round repeats steps 2 to 4 with leaves that were proved during step 3. Its certificate is the finality proof.
