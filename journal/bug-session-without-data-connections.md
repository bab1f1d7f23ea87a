# A session outlived its data connections

**Found by:** the field tester (a model).

**Symptom:** When only the reverse address worked, a node's lag reached 19 in 20 slots.

**Cause:** Only the session's dialer redialed, without end, and the other side never dialed while the control
connection lived.

**Fix:** A session ends if a data connection is absent for the handshake timeout. Both sides then dial.

**Cost:** Such a session drops its queues. Five nodes with 200 ms, 5% loss and 5 Mbit/s under load ended no
session by this rule in 90 s (one run).
Heavy loss did, so the rule was [refined](bug-loss-ends-sessions.md).

**Test:** `data_connections::the_other_side_dials_if_the_dialer_cannot_restore_its_data_connections`.
