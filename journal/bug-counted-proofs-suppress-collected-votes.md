# Proofs sent to few nodes can suppress honest votes

**Found by.** A review (a model) of the [fix for blocked certificates](bug-liars-block-certificate.md), by reading. The aggregators' test cluster shows each case. None was run on processes. The later behavior `faulty_prover` shows the stall in the simulator.

**Symptom.** Beside a bare quorum, faulty provers send valid proofs of two honest hosts' votes to only some nodes. No node then counts a quorum. A round without a quorum blames nobody, so they can repeat this in each slot. Safety is not affected.

**Cause.** A collector broadcasts no votes that it has counted. It relies on their host, which offers a counted piece that contains all of them.

| The proof | Why no node gets all votes | State |
|---|---|---|
| has a repeat, and goes to the host's group (over 65 nodes) | The host offers no piece with repeats, and takes its votes as covered. A regression of that fix: the test passes without its condition on repeats. | Fixed |
| is two proofs that divide the host's votes | No single piece contains them. | Fixed |
| goes to the group, but not to the host (over 224 nodes) | The host need not be among its own 14 collectors. | Fixed by [subscriptions](subscriptions.md) |
| also has single votes of 11 or more faulty nodes (from 36 nodes) | The host announces it to only its share of the nodes, and the faulty hosts to none. | Fixed by [subscriptions](subscriptions.md) |

**Fix.** A host whose votes are counted, but in no piece that it can offer, broadcasts them itself. Hosts without collectors already did.

**Cost.** One broadcast for each attacked host. Honest pieces divide no submission, and have repeats only where a failover overlaps.

**Failed attempt.** Hosts offered to all nodes, and broadcast their votes after the last collectors. Both open tests then passed, but every fallback round paid for it. These are the [storms that stalled large networks](large-networks.md), and [1,000 nodes already lack the CPU](bug-large-fleets-stall.md). With silent nodes and no attack:

| Nodes | Silent | Packets sent by a node | Nodes that count a quorum themselves |
|--:|--:|--:|--:|
| 288 | 96 | 400 → 590 | 145 → 117 |
| 480 | 160 | 305 → 706 | 74 → 56 |
| 480 | 192 | 202 → 619 | no quorum |

By reading, it is also incomplete: 32 faulty nodes can [spend the pulls](bug-withholder-keeps-its-duties.md) of an offered piece.

**Tests.** `a_proof_with_repeats_does_not_suppress_collected_votes` and `proofs_that_divide_the_votes_of_a_host_do_not_suppress_collected_votes`; `a_proof_that_only_collectors_receive_does_not_suppress_collected_votes` and `faulty_signers_in_a_proof_do_not_limit_its_offers`.
