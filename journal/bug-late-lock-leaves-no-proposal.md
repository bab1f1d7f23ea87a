# A late lock left the next slot without a proposal

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** On limited links, slot after slot finalized the same old block, and the next new block had lag 8.

**Cause.** Proposers waited for the previous lock beyond their last turn. Rival terminal heads likewise allowed no proposal for two slots.

**Fix.** A proposer extends the previous slot's agreed block at once, and replaces a terminal head that no quorum has named.

**[A regression of this fix](bug-stall-grows-unfinalized-chain.md)**, found by a tester (a model) on real processes: a node pre-votes even if it cannot sign. While over a third is faulty in that way, the unfinalized chain grows by a block in each slot (31 after 30 slots; 1 before). Finality still resumed within 3 slots.

**Attempt, undone.** In 58aa5d3, after two slots without a certificate, a proposer extended the agreed block only if that was the lock's block or its child, or if a higher lock was known. The open test passed. If a deeper block was justified late after all, that slot's proposal was lost. It changed the proposers' rule without a model check or a tester, so c62f8a7 removed it.

**Test.** `a_proposer_extends_the_agreed_block_while_it_waits_for_its_lock`, `a_terminal_block_that_no_quorum_has_named_is_replaced_in_the_next_slot`.
