# A lowered block limit closed every pool after one member's flood

**Found by** the check of request histories (a model): 343,446 refusals beside empty blocks.

**Cause.** The pool's memory follows the block limit. One origin's stored batches then exceeded all of it, and confirmed batches cannot be dropped.

**Fix.** Bytes above the shared half that were stored before the change, or restored from the log, do not count against the half that is reserved by stake.

**Cost.** Until those batches are decided, the pool can use them plus half of its new limit.

**Test.** `batches_from_before_a_lowered_block_limit_leave_memory_to_other_origins`.
