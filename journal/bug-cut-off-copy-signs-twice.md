# A cut-off process and its replacement signed conflicting votes

**Found by.** The operator review (a model), on real processes.

**How it showed.** A node was cut off, and a copy started with its keys. Both voted in one round, in 3 of 3 runs.

**Cause.** The original signed for 3 slots after its last answer. By reading, it could also return without a recovery, if its replacement had an earlier start time.

**Fix.** The [rule of reported clocks](bug-fast-clock-signs-twice.md) stops the original at the slots that the replacement skips. A peer now refuses every process that it has replaced, whatever the start times.

A peer forgets those boot ids when it restarts, which [leases](bug-restarted-peers-accept-replaced-process.md) make harmless.

**Cost.** If a peer accepts an older process while the newer one is disconnected, it refuses the newer one until either restarts. That [halted a chain](bug-replaced-process-displaces-replacement.md), and uptimes now prevent it in most cases.

**Test.** The first test of that rule, and `a_replaced_process_does_not_return_although_its_start_time_is_later`.
