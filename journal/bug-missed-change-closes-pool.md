# A node that missed a change refused every payment

**Found by** the reviews of the pool and of set changes (models): 503 `no_finality` in 120 of 120 slots, with `/health` 200.

**Cause.** The pool counted the reachable stake only when its peers changed, and not when their stakes did.

**Fix.** `Pool::set_spec` counts it again, with everything else that follows from the set.

**Cost.** None.

**Test.** `the_reachable_stake_is_counted_again_in_a_new_epoch`.
