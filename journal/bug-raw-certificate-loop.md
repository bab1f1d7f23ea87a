# Raw certificates kept nodes behind on slow uplinks

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** With 4,050 validators at 25 Mbit/s, 18 of 20 seeds reached lag 5 to 7 after a partition.

**Cause.** Nodes without the lock got no proving jobs, so certificates stayed at 6 MB, and those nodes stayed behind.

**Fix.** They count as live while one certificate occupies a limited link for over an interval. A pull is answered with only the missing pieces, which changes the wire protocol, and each holder serves another peer first. These two help voters of the round, but not returning nodes, which hold no piece.

**Open:** 7 of 24 seeds fail, against 3 of 20 before those two and [local proving](bug-withheld-leaves.md). Preferring any timely tree to raw votes gave 22 of 24.

**Test.** `peers_need_no_lock_while_its_certificate_occupies_their_links_for_over_an_interval`. Open: `scenarios/known-issues/raw-certificates.toml`.
