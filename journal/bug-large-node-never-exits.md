# The replaced process of a large node does not exit (open)

**Found by** the [design of the boot id guard](boot-id-guard.md) (a model), which documented it.

**Symptom.** Two processes of a node with two thirds of stake both run on, each a quorum by itself. With a third, the older one runs on although one peer refuses it, and signs with the other. On three equal nodes, a tester (a model) saw both processes vote in 16 and 19 common rounds, for equal targets. That run needed a restarted peer to prefer the older process, which [uptimes now prevent](bug-replaced-process-displaces-replacement.md). A peer that never hears the replacement has the same effect.

**Cause.** A refusal is a peer's word, so a process exits only when over a third of stake says it. The peers of a large node's replacement can hold less.

**Failed attempt: the successor's signature** (36f1cfd, removed by ffed126). In the handshake, a process signed the boot id that the peer had accepted before it. The peer attached that to its refusals, and a process with a third of stake or more exited on one such refusal. It cost 136 bytes in each direction.

The tester ran a build with this rule on the three nodes above, and neither process exited (2 of 2 runs). By reading, that build signed the wrong boot id. No corrected build was tested on real processes. The rule also has two defects of its own: if the peers disagree on the successor, or one lies, both processes can exit; and a peer that has restarted has no signature.

Rejected by reasoning:

- Exiting when all peers refuse. With under a third of stake they may all lie, and would halt the chain.
- A signed start time. A liar could replay that of a dead process whose clock was ahead.

**No rule on refusals alone can fix it.** The peers of a node with two thirds hold at most a third, so all their refusals can be lies of the fault model's size or just below it. A lone process gets the same messages from such liars as a replaced one from honest peers, and its exit halts the chain.

The remaining design is evidence that no peer can forge or replay: a refused process sends a nonce, a peer relays it to the accepted process, and that signs it with its own start time and boot id. The process with the lower pair exits, so exactly one does, and a dead predecessor signs nothing. This needs two new messages, and nodes of earlier releases would not relay them. It was not built.

If no peer hears both processes, [no rule helps](bug-restarted-peers-accept-replaced-process.md).

**Tests.** The expected failures `known_issue_the_older_process_of_a_node_with_two_thirds_of_stake_exits` in `slotfin-core`, and `known_issue_two_processes_with_a_third_of_stake_and_disjoint_peers_do_not_both_sign` in `slotfin-consensus`.
