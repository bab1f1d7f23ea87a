# Lowering the block limit let an acknowledged backlog expire

**Found by** two reviews (models): 1,539 of 9,000 payments expired.

**Cause.** A proposer included the change whatever was waiting, and a node that did not know it yet acknowledged under the old limit.

**Fix.** Grants use the pending limit. Proposers defer the change, and voters pass over its block, while more than one new block of earlier grants remains. Waiting for the whole backlog was rejected, because a flood could then prevent the change.

**Cost.** Such a change is up to five blocks later.

**Test.** `a_lower_block_limit_waits_for_the_granted_backlog_and_an_earlier_block_is_passed_over`.
