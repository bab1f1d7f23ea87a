# Acknowledgements had long tails above 32 nodes

**Found by** scenario runs: p99 2.05 s, and at most 32 s.

**Cause.** A lost relay made one confirmation late, after which an origin counted as congested and left every retry undecided for two slots. A stalled send window also suppressed the repetition of a survey.

**Fix.** With relays on fast links, a retry is copied whatever the last delay was. A survey is always repeated. Up to 128 nodes, a batch is [repeated directly](bug-payment-loses-all-holders.md). Simulated, `catch-up-many.toml` now has a p99 of 415 ms and a maximum of 12.8 s, which includes the retries of clients that reach cut-off nodes. It was not run again on real processes, so other causes may remain.

**Cost.** More copies and queries after a fault.

**Test.** `one_late_confirmation_does_not_leave_retries_undecided` and `a_survey_is_repeated_although_the_send_window_is_full`.
