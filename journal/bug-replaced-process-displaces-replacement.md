# A replaced process got its replacement refused (open)

**Found by** a tester of the core (a model), on real processes.

**Symptom.** One node of four hangs and is replaced, and a peer restarts later. The old process resumes while the replacement is cut off for 6 s. That peer then refuses the replacement until either restarts. No diagnosis appears, and one later crash halts the chain (2 of 2 runs). If all peers had restarted, the replacement exits with code 3 and the old process stays (2 of 2). No round was signed twice.

**Cause.** The restarted peer has never seen the old process. It takes an earlier start time, while the accepted process has no session, for a restart with the clock set back, and [refuses the predecessor for good](bug-cut-off-copy-signs-twice.md).

**Test.** The expected failure `sessions::known_issue_a_replaced_process_does_not_displace_its_disconnected_replacement` in `slotfin-network`.
