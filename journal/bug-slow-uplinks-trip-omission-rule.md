# Honest blocks tripped the rule on omissions on slow uplinks

**Found by** the test of `scenarios/customer-10-mbit.toml`, which reached lag 5 after unrelated changes of timing. So did 3 of 20 seeds, against none at dd5efdf8, where 2 failed otherwise.

**Cause.** [The new rule](false-omissions.md) assumes that a proposer can take every expected batch within its origin's share. On limited uplinks it takes only what its voters hold or can fetch in time. Ten seeds logged about 440 verdicts against honest blocks, which split the votes.

**Wrong guesses.** Undoing the lapse of the members' windows, the order of expiring batches or the rule that ends a demotion changed no failing seed. Nor did exempting half-full blocks. Changing the queue's timeouts only moved the failures to other seeds.

**Fix.** A voter with a limited uplink passes over a block with payments only if it omits over half of the newly expected ones. Ten seeds, among them all four that had failed, then passed with 9 verdicts in all.

**Cost.** On such links a censor can omit half of the new payments, and any older ones, until an honest proposer's slot. Below half a block, 0.2.0 was stricter. A tolerance that follows the proposer's actual budget for missing batches would be tighter. No tester has read this change.

**Test.** That scenario's test in `slotfin-simulator`.
