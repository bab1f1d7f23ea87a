# A node with a nearly dead upload had `/health` 200

**Found by:** a tester (a model).

**Symptom:** At 10 or 50 kbit/s, a node answered every submission with 504 and `/health` with 200, for up to 10 s at a time.

**Cause:** The timeout of probes adapts to their round trips, so a quorum still counted as reachable. Health ignored how long replication takes.

**Fix:** Health fails after 3 s in which the pool's latest batches missed the 850 ms of a submission. It also fails if nothing is acknowledged and the probes' round trips to a quorum exceed that time, since an unhealthy node gets no submissions.
Counting 504 answers was rejected, because a client can provoke those. Round trips alone made a node unhealthy that still acknowledged payments. So did late confirmations at a node with two thirds of stake, which needs none; a tester (a model) found that regression.

**Cost:** Detection takes about 5 s, and recovery up to 2 s. If all links are that slow, all nodes are unhealthy although the chain may finalize.

**Test:** `diagnosis::a_node_with_a_quorum_of_stake_is_healthy_although_its_peers_confirm_late`, `diagnosis::a_node_that_replicates_no_payment_is_unhealthy` and `monitoring::a_node_whose_upload_is_too_slow_for_a_submission_is_unhealthy_without_any`.
