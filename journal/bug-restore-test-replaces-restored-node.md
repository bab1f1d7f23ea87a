# A test of a restore ended a live node that had itself been restored

**Found by** a tester (a model), on three real processes. A node was restored and became healthy. A second copy of its backup then
started at another address, and the live node exited with code 3.

**Cause.** [Both processes reported the start time 0](bug-restore-test-replaces-node.md), and a process keeps its start time until it
exits. So their random boot ids decided, and each such test had an even chance to end the node.

**Fix.** A process on a restored directory reports a time before 2005 that decreases as its clock advances. It is thus earlier than that of every
earlier process, restored or not. Peers of any release need no change.

**Cost.** None beyond that of the first fix. The order of two restored processes rests on their clocks, as that of any two does.

**Test.** `a_restored_process_reports_an_earlier_start_than_every_earlier_process`.
