# Open: a wiped node recovers slowly after many changes of all members

**Found by** the check of the clients' record (a model). With slots of 2 s, a wiped node needed 22 to 30 s after 20 to 26 changes, and 6 s after one or beside a genesis member. The limit is 10 slots. Finality continued.

**Cause.** Probably, by its logs: it learns one epoch from each refused connection, in 0.6 to 1.2 s. The simulator shows the growth too: 6 slots after 20 changes, 10 after 50, and 25 after 70.

**Fix to try.** Send all missing handovers on the refused connection, within a limit on bytes, or dial again at once after a valid one. Neither was attempted.

**Test.** `known_issue_finality_resumes_with_a_wiped_voter_behind_several_handovers` in `slotfin-simulator` has a needed node. `known_issue_a_refused_node_gets_one_handover_for_each_connection` in `slotfin-network` shows the cause; a fix by faster dials needs another test.
