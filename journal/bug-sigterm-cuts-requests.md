# SIGTERM closed requests without an answer

**Found by.** A tester (a model). A stop check and a slow upload were cut 1 s after SIGTERM, although the manual said that requests finish first.

**Cause.** Waits and streams watched the shutdown, but the body reader and the stop check did not.

**Fix.** `cancel_at_shutdown` answers both with 503 `syncing`. The upload would get that at its end anyway, so a longer timeout would only delay the stop. The manual now states the 1 s.

**Cost.** A download that needs over 1 s more, or a read that is queued for the disk, is still cut.

**Test.** `a_stopping_node_answers_an_upload_and_a_stop_check_with_503`.
