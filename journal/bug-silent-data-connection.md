# A silent data connection was replaced after up to 31 s

**Found by:** the API tester (a model).

**Symptom:** Submissions at the accepting side got 504 for 24 s. It is now 4.4 s.

**Cause:** Only the dialer redials, and it learned of the silence from its own keepalive.

**Fix:** The accepting side ends the session if no replacement arrives within 1.5 s and four round trips.
Ending it at once was rejected: on a congested link the close usually still reaches the dialer.

**Cost:** It ended sessions under heavy loss, and was [replaced by a request to the dialer](bug-loss-ends-sessions.md).

**Test:**
`data_connections::the_accepting_side_replaces_a_silent_data_connection_before_the_dialer_s_keepalive`.
