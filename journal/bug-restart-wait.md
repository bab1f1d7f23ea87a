# Restarts of a different third in each slot exceed the lag limit

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** The lag reaches 7.

**Cause.** The checks count a node from its restart, but R7 makes it wait.

**Fix.** [Leases with floors](leases-with-floors.md) skip only the slot of the recovery, and the lag is 1. None was possible under R7. A third is killed at a slot's start for 2 s. It skips through the slot of 2 + 2 = 4 s, which is the next one. There another third is down, so one third can sign. A shorter wait would allow a double vote after an undetected rollback.

**Test.** `scenarios/regressions/restart-wait.toml`, with a lag limit of 2.

The test review (a model) objected that this wait did not even suffice after an undetected rollback with skewed peers. It [now does](bug-fast-clock-signs-twice.md), and 2 s is exactly the tolerated skew: the earlier process may have heard clocks 1 s ahead, and the next one clocks 1 s behind.
