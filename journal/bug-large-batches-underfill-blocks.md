# Nodes refused payments beside blocks that were 83% full

**Found by** a tester of admission (a model), under overload with block limits of 400 and 1,000.

**Cause.** A block consisted of parts of up to a quarter of its size, so nearly a quarter could stay empty.

**Fix.** A part is at most a 16th of the block. Partly included batches then used more of a flooder's memory, so its backlog stayed below the two blocks at which it was restricted; that threshold is now the granted 1.75.

**Cost.** More prefixes in the manifests of blocks below 16,384 payments.

**Test.** `a_backlog_of_large_batches_fills_over_90_percent_of_a_block`.
