# A double vote after a key rotation left no evidence

**Found by** a tester (a model). A node equivocated, was rotated as the runbook advises, and equivocated again. Its running peers recorded no pair of votes of the new epoch.

**Cause.** The log keeps one double vote for each node, and a rotated node keeps its index.

**Fix.** The handover that replaces a node's keys, and so lifts its ban, also lets its next double vote be recorded. Keying by validator would let one node add thousands of records.

**Cost.** One more record for each rotation of an offender.

**Test.** `a_double_vote_is_recorded_again_once_its_node_has_new_keys`.
