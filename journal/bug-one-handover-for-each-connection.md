# Open: a wiped node needs one connection for each past epoch

**Found by** tests of many changes on processes (a model): about 1 s for each epoch that had none of the current members. In the simulator, a wiped node exceeds its limit of 10 slots of 2 s after 70 such changes.

**Cause.** A peer refuses a node of an old epoch, and sends it one handover. The node verifies that, and must dial again for the next.

**Fix to try.** Send all missing handovers on the refused connection, within a limit on bytes, or dial again at once after a valid one. The second fix needs another test.

**Test.** `known_issue_a_refused_node_gets_one_handover_for_each_connection` in `slotfin-network`.
