# A late crossed dial ended both sessions, and all name look-ups started at once

**Found by:** [runs of 1,000 nodes](final-runs.md) (a model).

**Symptom:** New sessions ended at once, and a start had 120 resolver threads. In one run, the four nodes of one machine never reached a quorum.

**Cause:** A dial counted as crossed only within 500 ms of the session's start. An overloaded node's later dial replaced the session that the same node then chose.
That costs a reconnection, and no permanent state was found. The run's failure is **not explained**: it hit exactly one machine, and the next run without that machine had none. It needs 250 machines and was not repeated.

**Fix:** The lower index derives its session id from its last session, which shows whether it dialed after losing the current one.
At most 16 look-ups run at once, but each counts for only 50 ms. A fixed pool would let hanging names block the others.

**Cost:** If a handshake fails on the accepting side alone, the reverse dial is refused until the dialer notices. Hanging look-ups still take a thread each.

**Test:** `a_crossed_dial_does_not_end_the_preferred_dialer_s_session_however_late_it_starts` and `hanging_look_ups_start_in_groups_and_block_no_other_name`.
