# A node that was just cut off gave a final refusal for a funded payment

**Found by** the design of [the earlier fix](bug-top-up-refused-at-another-node.md), as a limit. A tester (a model) then showed it on processes: 422 `insufficient_funds` for
200 ms after another node had reported the top-up as finalized, and for 550 ms with a clock 900 ms behind.

**Cause.** The pool assumed that no block is final in a slot's first interval, by its own clock. A small network needs 100 ms. It also took any block of the slot for the
chain's, even its own, which a cut-off proposer builds alone.

**Fix.** A refusal for the state is final only if the node holds the block that a quorum has pre-voted or justified in the current slot of the *median* clock. The replica tells
the pool that slot and the clock's offset. Until then the rest of a request is admitted, and its answer waits, for at most 425 ms; after that it is 503 `syncing`.

| Option | Why not |
|---|---|
| The current slot plus the tolerated skew of 1 s | A healthy node would answer 503 for a third of each slot. |
| No wait | It would answer 503 between each slot's start and its pre-votes, which programs that expect 422 would see at random. |
| A round trip to a third of stake for each refusal | It needs no clock, but lets any client make a node probe its peers. |

**What remains.** The offset is the last that was measured, so a clock that steps back *during* the cut is not covered. Nor is a slot in which a quorum pre-votes one block and
then, after timeouts, justifies another that this node lacks. Both need a second fault within a second of the cut.

**Cost.** A request with an unfunded payment that arrives between a slot's start and its pre-votes is answered after them.

**Test.** `a_refusal_is_final_only_with_the_quorums_block_of_the_median_clocks_slot`, `a_refusal_at_the_start_of_a_slot_waits_for_the_quorums_block`,
`the_pool_learns_of_an_agreement_only_in_a_slot_with_a_quorum_of_pre_votes`. Two older tests expected a final refusal at the start of a slot without its block. They now build that block.
