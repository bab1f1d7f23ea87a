# Audit of aggregation, the black-box checker and the manual

The [first audit](dependency-audit.md) left out `aggregation`. This one read all of its sources at 73bd2fe, against R10 to R13 and `docs/aggregation.md`. It found no wrong certificate, no panic on peer input, no proving of past slots' votes, and no vote lost to nodes that are merely down. Every fault below needs a Byzantine peer, and none of the simulator's five Byzantine behaviors exposes one.

## Faults in aggregation

Each test is in `crates/aggregation/tests/it/byzantine.rs`, and failed before its fix (38d0a23).

| # | Fault | Fix | Test |
|--:|---|---|---|
| 1 | A relayed piece was charged to its relay. One node that sent 25 proofs through every peer had their own proofs refused everywhere: **no quorum**. | Relayed pieces have their own quota. Only broadcasts may be relayed, and only above 21 nodes. | `relayed_pieces_do_not_spend_…` |
| 2 | A node broadcast every valid input for an unknown plan, and forwarded every late one, on its own quota. One node with 525 one-vote pieces caused **no quorum**. | Forwarding takes at most a quarter of the quota. The sender of a dropped input still falls back. | `forwarded_pieces_do_not_spend_…` |
| 3 | A node did not fall back once it had counted a piece that covered its votes. Mergers that sent each proof to its signers' host alone caused **no quorum**. | At the cut-off, the host announces the covering piece and serves its pulls. | `a_proof_that_only_its_signers_receive_…` |
| 4 | Pieces were deduplicated before verification. If the first sender was then blocked, the piece was dropped, and no later copy or pull replaced it. | Each sender's copy counts separately, and a dropped copy reopens the pull. | `a_piece_survives_the_blocking_…` |
| 5 | Every submitted input went to the verifier pool at once: 24 proofs, or 960 ms, for each peer and round. | Two of a peer at a time, and none after an invalid one or a certificate. | `a_burst_of_invalid_inputs_…` |
| 6 | Each packet rescanned all candidates, each against all vote messages. 1,024 unsigned pieces of one peer took 7.4 and 8.0 s of the replica's thread (test build, busy machine). | A new candidate is checked alone, and a peer has 32 vote messages. The same input takes 26 ms. | `a_peer_may_send_32_vote_messages_…` |

An input that the prover omits from its proof is now forwarded too; that has no test.

For fault 3, each node could have broadcast its own leaf whenever a round has no certificate. That was not built: it adds 230 KiB for each pair of nodes to every slot of a partition. An announcement costs about 50 bytes, and only a node that lacks the piece pulls it.

After the fixes, random seeds 0 to 999 passed, as they did before. The simulator's reports are identical for `customer`, `third-down`, `regions`, `slow-provers` and `fleet/validators-16384`. `loss` changed most: p99 from 6,326 to 5,906 ms, and the maximum from 7,788 to 8,470 ms, on one seed.

## The same fault in the replica

Fault 1 led to a worse one. The transport relays a packet of any topic that has a tree, and the replica and the chain took every packet for the relay's own. One node could therefore send statuses and probe answers in the name of all others, which R6, R7 and R9 count, get them excluded, or spend their proposal quotas. Now only proposals, pieces and batches are accepted from a relay. The two tests in `crates/replica/src/tests/relays.rs` fail without that. The matching checks in the chain and the pool got their tests later.

## Left as it is

These follow from reading; none was reproduced.

- Above 21 nodes, a faulty node can send 8 invalid proofs through each honest relay, under forged origins. At 64 nodes that is 20 s of verification for each round, which can displace the valid proofs. Relayed proposals can be displaced likewise. The fix is a signature of the origin on each relayed packet, which changes the wire format. It was [reproduced and fixed later](relay-authentication.md).
- A faulty node can spend both backup jobs of every lane, and the whole forwarding budget. Affected votes then wait for the cut-off.
- Faulty nodes can spend a node's 8 MiB for pulls.
- A proof's depth is not authenticated. An inflated one makes the root prover shed the root, and the others then exclude that prover.
- Any broadcast counts as a node's planned one, so a withholder that sends one vote is bypassed but not excluded.

## The black-box checker

The checker accepted an `expired` refusal during the expiry slot if the chain *eventually* had a block of that slot without the payment. R14 needs that block to be final at the node already. So a node that refused from the slot's first millisecond would have passed, and the status route had the same gap. The new `expiry` check finds the first block at or after the expiry slot. It fails if the answer precedes that block's slot, or if the node's next balance read, at least 250 ms later, is still below that block. It does not use `/v1/status`, which another thread publishes later.

Four observable promises had no check, and now have one:

| Promise | Check |
|---|---|
| A known id gives its status, also after its expiry slot. | `admission` |
| Each refusal has its documented HTTP status. | `admission` |
| A partitioned minority finalizes nothing. This also shows that the partition was injected. | `isolation` |
| The validators of a stable node keep voting: at most 5 slots in a row without a vote. | `participation` |

The duration of `wait_ms` is still not checked there. The checker reserved a block of ports by one TCP socket, which testkit's launchers do not look at; both now hold a UDP socket for each port. Two runs of 120 s with these changes passed (seeds 961840235 and 961840236; 7 nodes, 256 validators, 600 tx/s).

## Files and the manual

The genesis, public, wallet, configuration and fault files now have seeded fuzz tests; the key file had one. They found no panic. Writing them showed that a fault file could have text after its object, which is now refused.

The commands of `operations.md`, `clients.md`, `api.md` and `configuration.md` were run on four loopback nodes, except for the installation and the systemd steps. Pruning and the limits on connections, rates and timeouts were not exercised. Three statements were untrue, and the manual now has the real behavior:

- An observer that only one node accepts follows the chain, but stays `syncing`. Its 503 claimed that it had finalized nothing.
- A route without parameters ignores an unknown query parameter.
- A header of 100,000 bytes was accepted, and one of 120,000 refused: hyper checks its 64 KiB between reads.

## One mutator for all fuzz tests: undone

d4234f2 gave the fuzz tests shared mutators. A second review found that this weakened seven test files, whose mixes were chosen for their decoders: overwrites with `u64::MAX` fell from 25% of the replica's cases to about 1%, and edits of CSV delimiters from 80% to about 8%. They have their own mixes again. The same review found that the `expiry` check had replaced, not joined, the condition that the expiry slot has a block. That mattered only for a chain without any later block, and both now apply.
