# Open: raw certificates delay finality after a heal on slow uplinks

**Found by** random simulations (seeds 6008496, 6003918, 6017944 and 6019410), with lags of up to 23 on 25 Mbit/s. An analysis (a model) traced them, and showed the first on processes.

**Cause.** A roster without a live quorum plans raw votes, and is still in use after the heal. `predict_raw_certificate_ms` also assumes equal hosts. The certificates then have 2.4 to 7 MB, and are sent repeatedly or to all peers at once, by rules that assume one proof of 0.24 MB.

**Fix to try.** Predict raw rounds from the largest host, list all members in a roster without a quorum, and attach no proof to a body near a sync's target. A prototype took the test's file from 8 failures in 20 seeds to 0, but only halved those of the unshrunk seed. Merging a large certificate before serving it is untried.

**Test.** `known_issue_raw_certificates_delay_finality_after_a_heal_on_slow_uplinks` in `slotfin-simulator`.
