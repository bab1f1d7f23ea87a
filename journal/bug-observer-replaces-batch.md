# One observer could replace another's confirmed batch

**Found by** the first safety review (a model), by reading; now reproduced in a pool test.

**Cause.** Observers share one origin, and nothing proves whose a position is. A batch from the log or from a member gave way to any observer's own.

**Fix.** No retained batch is replaced. Each observer may have one at a position. A block and a report can name only one of them, so blocks take the oldest granted one, and reports alternate.

**Cost.** A faulty observer can delay another's batch by a block.

**Test.** `an_observer_cannot_replace_the_confirmed_batch_of_another`.
