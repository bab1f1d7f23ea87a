# The unfinalized chain grew in each slot of a stall

**Found by** a tester (a model), on real processes: 31 blocks after 30 slots, while a quorum pre-voted and less than a quorum signed.

**Cause.** A proposer [extends the previous slot's agreed block](bug-late-lock-leaves-no-proposal.md), whose lock may still follow. That overrode the rule that it builds on its lock's block in a stall.

**Fix.** After two slots without a certificate, it extends the agreed block only if that is the lock's block or its child, or if it has verified a higher lock or over a third of stake reports one. So at most two unjustified blocks follow the lock. This is the rule of 58aa5d3, which was removed only because it was unchecked. The model check needs no change: it has no proposers, and allows a vote for either fork.

Stopping the pre-votes of a node that cannot sign was rejected. A faulty node pre-votes anyway, and an honest one learns of a stalled signer only slots later.

**Cost.** If a deeper block is justified late after all, one slot's proposal is lost.

**What remains.** Beside two withholders of four, outside the fault model, the chain [still grows](review-clocks.md).

**Test.** `the_unfinalized_chain_does_not_grow_during_a_stall`, an expected failure before.
