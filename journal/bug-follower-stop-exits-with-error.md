# A follower's stop could exit with code 1

**Found by.** A tester (a model), by reading. No process has shown it.

**Cause.** The runtime cancels a verification that starts during the stop, and the poll took that for a panic.

**Fix.** A cancelled verification never returns. **Cost.** None.

**Test.** `a_verification_that_a_stop_cancels_does_not_end_the_process`.
