# Review of the safety code and of the changed tests

A model that wrote none of the code read it against the rules, from eacad40 up to 1bd7f14. This is one reading, not a proof. Only the three fixed faults were reproduced; every other verdict is an argument, and model-labelled.

## Scope

| Area | Read |
|---|---|
| R5, R6 | The signer, prepared votes, early leaves, the confirm step, the witness |
| R7 | Recovery, readiness, the `data_loss` flag, backup and restore, the conflict exit, their commands |
| R16 to R20 | Changes, handovers, the ledger's terminal block, the replica's and the aggregator's entry into an epoch, keys, peer tables |
| Receipts | Both verifiers, their caches, inclusion proofs, the routes |
| Acknowledgements | The replication rule, the intake, batch reception, the intake log |
| Sync | Targets and successors, the deferred state root check, body downloads, serving |
| Tests | Each removed or changed line of an existing test, and the lag, inclusion, signature, receipt and latency checks |

Not read: the planner's search, aggregation rounds other than early leaves, the failure detector, block selection and state limits, snapshot encoding, the block file format, the account index, HTTP connection handling, most of the transport, the TypeScript client outside its verifier, the new models, and most new tests. Nothing was fuzzed.

## Faults, each fixed with a test that failed first

1. **A terminal block's finality made a process `ready`, against R19.** The replica entered the next epoch and then recorded the old epoch's checkpoint as current. Trace: the old set is down while a disjoint set runs epochs 1 and 2. It restarts without the handover, and finalizes its terminal block again in the current slot. A node without validators in epoch 1 then needs no recovery, so it answers from epoch 0's state, clears `data_loss`, and enters epoch 2 without R7. The test shows the wrong readiness, not the whole trace. Now only a checkpoint of the current epoch counts.
2. **TypeScript accepted a checkpoint that did not start at genesis**, such as the body of `/v1/handovers?from_epoch=1`. A receipt could then supply the missing handover, so retired keys could forge it. The constructor now refuses such a list.
3. **Rust's `with_checkpoint` ignored the checkpoint for epochs that the verifier already knew.** A verifier that had followed a forged handover kept trusting it. It now returns an error. The CLI was not affected.

No path was found by which an unreleased signature reaches a packet or a tally, nor a panic that a packet or a request can cause.

## Left, by reading alone

- A joining node's directory stays recorded as an observer's until its next start, and any node may adopt an observer's directory once a change exists. A mix-up then acts as an undetected rollback, which R7 covers only within the fault model. Setting `data_loss` on adoption would be wrong: a power loss of a new set would need operators.
- The replay of the intake log applies the memory quota again. After the budget is lowered, or with a pool over half full, a node can drop a batch that it confirmed. The other holders keep it.
- A configured observer can displace another observer's repaired or replayed batch by reusing its position.
- `GET /v1/validators` does work linear in the number of validators on an HTTP thread, for each request.

## Tests

The given scenario files, the prover profiles and the proof sizes are unchanged, and no test is ignored.

| Change | Verdict |
|---|---|
| Three aggregation tests lost their justification bounds | Looser. Each has one again, beside its finality bound: 1,300 ms (was 1,250), 1,350 (was 1,300; it takes 1,305) and 2,300 (was 2,000). The old values do not hold, because the planner trades justification time for earlier finality. |
| `load_failures.rs` accepts late payments | As strict. A stalled baseline must now fail the new inclusion check too. A liveness violation is still required, and a safety violation refused. |
| Lag exemptions, and "connected" | Stricter: no exemption exceeds the old 4 slots, timeouts accumulate, the network's finality is checked, and a restarted node counts at once. |
| The inclusion check's exemption | The check is new, and the allowance for a lost entry disk is gone. The Rust exemption is wider than the Python one: any absence makes a node unavailable, not only one of over a slot. |
| Healthy nodes for latency | Neither. A briefly paused node counts sooner; a restarted one counts only once it is `ready`, which has its own limit. |
| The restart in `falls_back_to_blocks_when_the_only_snapshot_holder_stops_midway` | As strict. It restores the premise of one holder. |
| The upload cap | The total is unchanged, but sync shares the link with batches instead of waiting for them. Catch-up figures under a cap are not comparable with eacad40's. |
| Random seeds | Stricter: more behaviors, and no excused lateness. Wipes fell from a half to a quarter of disk losses. Slow uplinks are never drawn with changes. |
| Two chain tests no longer assert that a block's payments enter the pool | Follows R14: they stay with the holders of their batches. Another node answers `unknown` for them until finality. |
| Deleted relay, signer and recovery tests | Each has an equivalent. Tests of removed code went with it. |
