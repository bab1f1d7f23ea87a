# Audit of dependencies and failure paths

The simulator replaces signatures, sockets, threads and HTTP with models, and its Byzantine nodes have five fixed behaviors. This review read the code for what those leave out. It covered the sources of `types`, `consensus`, `replica`, `chain`, `storage`, `ledger`, `crypto`, `network`, `api` and `node` at 0b0200e. It did not cover `aggregation`.

## What the code relies on

| Subject | Compared with | Result |
|---|---|---|
| fsync | Linux's known behavior (no manual was at hand) | New files get a directory fsync, and a failed fsync stops the process. **Fault 2.** |
| rename | the same | Snapshots are fsynced, renamed, then their directory is fsynced. A finalized block moves between two directories with no fsync, and recovery repeats the move. That needs a file system whose renames are atomic across a crash, as `docs/storage.md` demands. |
| blst 0.3.17 | `lib.rs`, `pippenger-no_std.rs`, `aggregate.c` | `key_validate` and `sig_validate(_, true)` check both infinity and the subgroup, and every outside point passes one of them. The pairing rejects a key sum at infinity. `mult` and `add` panic on an empty slice; each caller excludes that. **Fault 4.** |
| ZIP-215 | `signing.rs` of commonware-cryptography-curve25519 2026.10.0 | Single and batch checks use the cofactored equation. A batch needs an unpredictable generator and at least one entry; it gets both. Any 32 bytes decode as a key, so the `expect` cannot fail. Tests compare it with `ed25519-zebra`. No mismatch. |
| TLS | `webpki/verify.rs` of rustls 0.23.49 | The handshake signature is verified against the presented key, which must be on the allow-list. The dialer also compares it with the node that it dialed. TLS 1.2 and resumption are off. No mismatch. |
| SSZ | `decode/impls.rs` of ethereum_ssz 0.10.4 | A list's item count is bounded by its input, and no type is recursive. No mismatch. |
| Server-sent events | the WHATWG rules, from memory | Framing, comments and `Last-Event-ID` conform. Two consequences were undocumented and now are: a client has no id to resume from before its first event, and `EventSource` gives up after a 429 or a 503. |

## Faults that were fixed

| # | Fault | Regression test |
|--:|---|---|
| 1 | The first-ranked node did not propose if its head was already of the current slot, and proposals are accepted 2 s early. So one faulty node of any rank could have supplied every block, and left out every payment, at a normal lag. The first proposer now ignores such a block until 300 ms on the median clock. Without that limit, a proposer with a late clock would compete with its own backup. | `an_early_block_of_a_lower_rank_stops_a_backup_but_not_the_first_proposer` |
| 2 | After a failed fsync, Linux keeps the pages readable and marks them clean. The next start read them, fsynced with no effect, and took a lock or a tip for durable. It now writes them again first. | `what_a_restart_reads_after_a_failed_fsync_is_durable` |
| 3 | Each resubmission of a pending id was appended to the intake log, outside admission control. One client could have filled the disk, which stops the node. | `resubmissions_do_not_grow_the_intake_log` |
| 4 | A signer can choose keys or multiplicities so that valid inputs sum to the identity. The merging node trusted its own proof, which no other node accepts. It now forwards the inputs unmerged. | `signatures_that_cancel_give_no_proof` |
| 5 | A synced body with a finality proof of more than 29,641 raw votes exceeded the transport's padding limit, so that answer could never be sent. | `a_synced_body_can_carry_the_raw_votes_of_the_largest_validator_set` |
| 6 | A full stderr pipe blocked every thread that logs. | `a_node_finalizes_and_stops_although_its_standard_error_is_full` |
| 7 | `/v1/status` waited for the state to load. It now gives the stored checkpoints meanwhile; genesis in their place would be a falling height. | `the_stored_status_is_served_while_the_state_loads` |
| 8 | A known id got 429 from a full submission queue. So did, under any overload, a finalized id past its expiry slot. | `a_full_queue_refuses_only_unknown_ids`, `overload_does_not_hide_a_payment_that_was_finalized_before_its_expiry` |
| 9 | The 429 of the connection limit could precede the request, and hyper's client then discards it. An existing test failed once for this reason. | `a_refused_connection_gets_its_429_only_after_its_request` |
| 10 | 64 unfinished bodies of one client excluded the batches of all clients. | `one_client_cannot_hold_all_body_memory` |
| 11 | A corrupt block that nobody read was never repaired. | `one_cycle_from_any_height_finds_a_corrupt_block` |

The tests of faults 1 and 2 were seen to fail without their fixes. After fix 1, random seeds 0 to 999 passed. Fix 7 brought a fault of its own, which an existing test caught: the evidence thread could end first and hide the cause of a failed start.

No path was found to a changed terminal status, a false `expired` status, a falling finalized height on an intact disk, or a panic on peer or client input. Every wire and disk format has a mutation test, now including control messages and pulled certificates. The genesis, configuration, wallet and fault files have example-based tests only; serde decodes them.

## Left as it is

- The scrub checks headers and bodies. Payment indexes, proofs and snapshots are checked only when they are used.
- Two clients together can still hold all body memory for `body_timeout_ms`.
- A POST's 422 `expired` follows the node's clock, which may be up to 3 slots ahead. It is a refusal, not a status.
- A faulty proposer can make every node forward two proposals of 2 MiB to every peer, once for each process.
- Payments have no fee, so a faulty node can fill blocks with payments that are declined, within its memory quota.
- A SIGTERM while the state loads ends the process by the signal, not with exit code 0. Nothing is lost.

## Two changes to the fault tests

Commit bcde07c relaxed two things after failing seeds.

1. *A restarted node joins an exact two-thirds quorum only after 3 s in a larger one.* The old check was wrong: it counted any instant, and the failing seed gave 101 ms, less than one reconnection delay of up to 800 ms. R7 forbids signing before that exchange. The new rule affects only sides with exactly two thirds. The 3 s are not a measured minimum, but they must cover a back-off, a handshake, a pull and a block fetch, so they stay.
2. *Clock steps above 2 s hit a minority only.* No promise covers liveness under clock faults, so the old expectation was wrong. But the change also removed the safety checks of that case. `a_step_of_all_clocks_costs_only_liveness` restores them, and the fault model in `docs/protocol.md` now names the condition.
