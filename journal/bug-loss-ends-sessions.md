# Heavy loss ended sessions whose addresses worked

**Found by:** the tester of the API's fixes (a model), as a regression of [a fix](bug-session-without-data-connections.md).

**Symptom:** At 20% loss, sessions ended with "timeout while waiting for a data connection".

**Cause:** The accepting side waited only 1.5 s for a replacement, and the dialer for a single slow handshake.

**Fix:** The accepting side asks for a replacement on the control connection, and waits 10 s. The dialer needs three failed attempts.
In five paired runs of 90 s on four nodes, 23 sessions ended instead of 27, none by this rule. Commit 51dd9d3 ended 11 in two runs.

**Cost:** A new segment kind. If an address accepts connections and then stays silent, the reverse dial starts after 10 s instead of 5.

**Test:** `one_lost_handshake_of_a_data_connection_does_not_end_the_session` and `the_accepting_side_replaces_a_silent_data_connection_before_the_dialer_s_keepalive`.
