# Open: the unfinalized chain grows in each slot of a stall

**Found by** a tester (a model), on real processes: 31 blocks after 30 slots, while a quorum pre-voted and less than a quorum signed.

**Cause.** A proposer [extends the previous slot's agreed block](bug-late-lock-leaves-no-proposal.md), whose lock may still follow. That overrides the rule that it builds on its lock's block in a stall.

**Second attempt, undone.** In 1435f534, after two slots without a certificate, a proposer extended the agreed block only if that was the lock's block or its child, or if a higher lock was known.
The test passed, and on processes one withholder and one absent node of four left 2 blocks instead of 8. It was removed for three reasons:

- Beside two withholders the chain still grew by a block in each slot. That is not traced.
- The head of the `flat-2000` baseline then advanced only to a lag of 14, and its test requires 15. That test may need another measure of an advancing head.
- The model check has no proposers, so it covers neither rule.

Stopping the pre-votes of a node that cannot sign was rejected. A faulty node pre-votes anyway, and an honest one learns of a stalled signer only slots later.

**Test.** `known_issue_the_unfinalized_chain_does_not_grow_during_a_stall`.
