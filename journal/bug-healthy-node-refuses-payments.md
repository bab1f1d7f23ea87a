# A node refused every payment with `/health` 200

**Found by:** the API and history testers (models).

**Symptom:** With its clock 20 s behind, a node answered each submission with 503 and had no diagnosis.
Separately, `live_stake` exceeded `total_stake` at a handover.

**Cause:** Health had its own copy of the pool's rule, which ignored a checkpoint ahead of the clock. The two
stakes came from different epochs.

**Fix:** Health and the diagnosis ask the pool, and report a refusal that lasts 0.5 s. A blocked signer has a
diagnosis too. `live_stake` is capped. Two single samples of 200 without a quorum did not reproduce: polled each
50 ms after a pause, a partition, a blocked upload and a kill, health and the diagnosis changed within 0.5 s, the
timeout of a probe, and stayed so.

**Cost:** None.

**Test:** `monitoring::a_node_that_refuses_payments_for_its_slow_clock_is_unhealthy`, and
`crates/api/tests/http/diagnosis.rs`.
