# Open: four earlier bounds of the aggregation, and fallbacks of very large sets

**Found by.** The review of the tests' history (a model). None of the four is a promise. Each was given up for a faster healthy slot, and the traces below show why both cannot hold with the present tree. Only the second and third rows are proofs; nothing was built.

| Bound | Now | Reason |
|---|---|---|
| 2,000 ms with eight dead mergers (16,384 validators, 32 nodes) | 2,240 | The backups start their confirm leaves at 841 ms, the mergers die at 900, and a job is not preempted. So their merges end at 1,600 + 470. The confirm quorum needs all 22 nodes that do not merge, so idle backups would move finality from 2.04 s to over 2.24 s in every healthy slot. Left to try: a busy backup broadcasts its inputs unmerged. |
| 16 pieces (65,536 validators) | 25 | A quorum needs 2,731 signers in each of 16 pieces. A leaf holds at most 542 and a merge at most four children, which is 2,168. So it needs a second level of merges, and `large_networks_justify_on_one_level_of_merges_within_half_a_slot` forbids that. `vote_piece_limit = 16` gives 15 pieces, and justifies at 2,319 ms instead of 2,004. |
| A confirm round that starts at 3,700 ms costs nothing | It runs | `a_late_confirm_round_costs_only_its_lateness` requires that a round which cannot end in its slot still finalizes. Dropping it delays that block's finality until the next vote round ends. |
| 18 verifications | 19 on one node | The merger of the proposer's leaf ends last, so it verifies six top proofs in place of five. Waiting for its own job would make its certificate depend on its own prover's speed. |

**Fallbacks above 8 MiB.** A quorum of 300,000 validators has 200,000 raw votes: 9.6 MB stored, 453 MB on the wire (3.6 s at 1,000 Mbit/s) and 23 s of verification on each node. No slot of 4 s carries that, whatever the limit. Raising the limit alone would be worse: a node could then lock on a certificate that fits no packet, and that no peer can pull. Leaves would fit with a compact encoding of their signers, which changes stored certificates and receipts.

**Tests.** `crates/aggregation/tests/it/known_issues.rs` and `known_issue_raw_votes_of_300000_validators_form_a_certificate`.
