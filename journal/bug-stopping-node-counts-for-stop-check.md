# A node that was shutting down counted for a peer's stop check

**Found by** a tester (a model). Two nodes of four asked `/health/stop` together, with slots of 2 s. The first got SIGTERM 0.45 slots after its 200, as the manual allows.
One client had sent it half a request. The second node got 200 too, and the stops together took the quorum.

**Cause.** The API waits up to 1 s for its clients, and the process 0.2 s more. It answered session queries all that time, which outlasted its [notice](bug-concurrent-stop-checks.md).

**Fix.** From the signal on, the chain answers no session query, so peers count the node as stopped. Those of 0.2.0 do too. A longer notice would slow every competing check.
An answer without sessions would still count a node that is a quorum alone.

**Cost.** A peer's check during the shutdown can wait a slot for that answer.

**Test.** `a_node_that_shuts_down_answers_no_session_query`.
