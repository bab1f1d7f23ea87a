# A proposer could omit half of the payments, or all of them behind dust

**Found** as the cost of [the first fix for false omissions](false-omissions.md), and listed as a fault by a review (a model). A tester (a model) saw by reading that dust extends it.

**Cause.** `omits_payments` judged a block by its size. Above 32 members, with over a sixth of stake unreachable, it tolerated as many omitted payments as the block held. In any network, a block of half the limit passed unread. A proposer could fill either with payments of its own.

**Fix.** [One rule](false-omissions.md#the-present-rule) for all networks, which counts by origin and by age.

**Cost.** A faulty proposer can delay about a sixth of the newly expected payments, or the latest third, by one slot, also in a small network.

**Test.** `dust_excuses_no_omission`, `a_block_may_omit_few_payments_and_none_for_a_second_slot` and `the_omission_of_a_batch_that_a_quorum_holds_is_detected_also_beside_a_bare_quorum` in `slotfin-mempool`. `a_block_may_omit_a_batch_that_most_reporters_but_no_quorum_hold` had a block with two of four payments, from two of three origins, which no sample can tell from the censor of the third test. Its block now holds a payment of each origin, and omits a batch of 100.
