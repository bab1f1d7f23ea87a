# The replaced process of a large node never exited

**Found by** the [design of the boot id guard](boot-id-guard.md) (a model), which documented it.

**Symptom.** Two processes of a node with two thirds of stake both ran on, each a quorum by itself. With a third, the older one ran on although a peer refused it, and signed with the other peer.

**Cause.** A refusal was a peer's word, so a process needed over a third of stake to say it. The peers of a large node's replacement can hold less.

**Fix.** A hello names the process that the sender has last accepted for the receiver. If that is another one, the receiver signs its boot id with the identity key, and the peer attaches this to its refusals of that process. Boot ids are random and no process signs its own, so no liar can obtain the signature unless two processes have run. A node with a third of stake or more exits on one such refusal.

Rejected by reasoning:

- Exiting when all peers refuse. With under a third of stake they may all lie, and would halt the chain.
- A signed start time. A liar could replay that of a dead process whose clock was ahead.
- One proof for every node. Peers can disagree on the successor, and both processes would exit. Leases already protect a smaller node.

**Cost.** 136 bytes in each direction of a handshake. If two processes of a large node run and peers disagree, or one lies, both can exit.

**Open.** If no peer hears both processes, [no rule helps](bug-restarted-peers-accept-replaced-process.md). A peer has no proof either if it has restarted since it accepted the older one.

**Tests.** `sessions::the_older_process_of_a_node_with_a_third_of_stake_or_more_exits` and `a_peer_cannot_obtain_a_supersession_proof_from_a_single_process` in `slotfin-network`.
