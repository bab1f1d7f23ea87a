# Raw certificates kept nodes behind on slow uplinks

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** With 4,050 validators at 25 Mbit/s, 18 of 20 seeds reached lag 5 to 7 after a partition.

**Cause.** Nodes without the lock got no proving jobs, so certificates stayed at 6 MB, and those nodes stayed behind.

**Fix.** They count as live while one certificate occupies a limited link for over an interval. **Open:** 3 of 20 still fail. Left to try: pull only the missing pieces.

**Test.** `peers_need_no_lock_while_its_certificate_occupies_their_links_for_over_an_interval`. Open: `scenarios/known-issues/raw-certificates.toml`.
