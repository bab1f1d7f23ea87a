# One signal says that a node has recovered

**Problem.** A tester (a model) replaced four disks in turn, each once `/health`, the documented readiness probe, was 200.
About 200,000 of 300,001 finalized payments ended up on no node. An earlier fix had made the exit code of `slotfin status`
wait for backfill, but only that one signal.

**Every signal that the manual let an operator wait for:**

| Signal | Passed during a backfill | Now |
|---|---|---|
| Exit code of `slotfin status` | no | `check_health` |
| `/health` | yes, and while the node signed nothing | `check_health` |
| `slotfin_chain_missing_blocks` is 0 (restore) | before the sync has made the gap, and while headers are missing | not in the runbook; `slotfin_healthy` is `check_health` |
| `slotfin status` shows `ready` (join) or `signing yes` (upgrade) | yes | the exit code, and the line `healthy` |
| That metric is "back at its earlier value" (lost history) | as above | `max_missing_blocks` |
| `slotfin change accept` | no, but it passed while the node signed nothing | `check_participation` |

Both functions are in `slotfin_types::api`, and take only a status, so the command line and the server cannot differ.
`check_health` is `check_participation` without any diagnosis. An acceptance must not wait for that last part: a deferred
change closes admission, and only the acceptance of another change ends that.

**A door that this list missed.** A tester of the runbook (a model) had `SLOTFIN_NODES` set to two nodes, as wallets do.
`slotfin status` failed over, and exited with 0 for a node that had just been wiped. Using only the first URL would still
pass for the wrong node, and refusing several would break scripts that only read the chain id. It now asks each listed node by
itself, and all must be healthy. `change accept` speaks for one node, so it refuses several.

**Which meaning keeps the path.** A new path for rollouts would have left every existing StatefulSet unsafe. So `/health`
became strict, and the old meaning moved to `/health/serving`. A load balancer that stays on `/health` loses a node during
its backfill, and all nodes if a block is lost everywhere. That is the upgrade step, and it loses no data.

**Tests.** `monitoring::a_question_about_a_node_does_not_fail_over_to_a_healthy_one`,
`diagnosis::a_node_that_lacks_history_serves_but_is_not_healthy`,
`recovery::status_fails_for_a_ready_node_that_lacks_a_block`.

## When a node stops serving

`/health/serving` is 503 if the node is not ready, is stale, reaches less than two thirds of stake, refuses every payment whatever its load, or has for 3 s reached no quorum within the 850 ms of a submission.
