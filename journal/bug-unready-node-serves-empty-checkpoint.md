# An unready node served an empty trusted checkpoint

**Found by** an operator tester (a model). A wiped node answered `/v1/handovers` with 200 and `[]`, so the documented `curl --fail` saved a checkpoint that trusts the keys of genesis.

**Cause.** The route was exempt from the readiness check.

**Fix.** It answers 503 until the node is `ready`.

**Cost.** The `change` commands need a ready node for their handovers.

**Test.** `recovery::the_audit_log_reveals_a_rollback_until_a_checkpoint_is_accepted` in the `node_process` suite asks its blocked node.
