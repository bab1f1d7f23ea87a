# Open: beside a bare quorum, a proposer can omit half of the payments

**Found** as the cost of [the fix for false omissions](false-omissions.md), and listed as a fault by a review (a model). The tolerated omission has not been tried on processes.

**Cause.** Above 32 members, two thirds of the sampled reporters stand for a quorum of holders. With over a sixth of stake unreachable they are none, so `omits_payments` tolerates as many omitted payments as the block holds. A faulty proposer can use that for batches that a quorum does hold, and can raise the count with payments of its own.

**Fix to try.** Weigh each poll by the reachable stake, so that only a batch that a quorum probably holds is expected, and remove the tolerance.

**Test.** `known_issue_a_proposer_omits_half_of_the_payments_beside_a_bare_quorum` in `slotfin-mempool`. An earlier test asserted that omission as right. `a_block_may_omit_a_batch_that_most_reporters_but_no_quorum_hold` now guards what the tolerance is for.
