# The black-box checker judged separate hosts by the client's clock

**Found by** a black-box run on separate machines (seed 439199590): a node seemed to answer 52 ms after it should have been stale. Its host's clock was 73 ms behind the client's.

**Cause.** The checker assumed equal clocks, and then a fixed tolerance of 50 ms, which was both too lax and too strict.

**Fix.** Each host reads the client's clock every 50 ms. The readings of each 2 s bound its offset, and the checks use that bound. On one machine the offset is zero. The report gives the widest bound as `max_clock_error_ms`.

**Cost.** 20 small requests a second from each host. The seed was not run again on separate machines.

**Tests.** `tests/blackbox/unit/test_hosts.py`.

**Checked by** the API test (a model), by reading: as strict on one machine, and normally stricter on separate hosts. It found that a clock step could widen the bound without limit, and that a host whose round trips all exceed 8 ms counted as exact. Now a run fails if a bound exceeds 50 ms, if a reading contradicts it, or if a host has no precise reading.
