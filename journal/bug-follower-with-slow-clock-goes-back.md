# A follower with a slow clock could answer from an older state than before its start

**Found by.** A review of the documented limits (a model). A process test now shows it: a wiped follower, whose clock was a few
slots behind, became `ready` at the frozen tip of an upstream that was cut off.

**Cause.** "A slot after the start" was measured only by the follower's own clock, which no quorum checks.

**Fix.** An upstream must also confirm the checkpoint (`follower/readiness.rs`). It does so by reporting a round that is later than that of its
first report, and whose slot is after the follower's start *by the upstream's clock*. That clock comes in the header `Slotfin-Time-Ms`,
less the follower's monotonic uptime when it sent the request. So no delay of the answer makes the bound too early.

| Option | Verdict |
|---|---|
| Only a new round from an upstream | Not enough: one that catches up reports new rounds of old slots. It is what remains with an upstream of 0.2.0. |
| Only the upstream's clock | Not enough: a relay on the same host has the same error. |
| Rounds that advance with monotonic time | A constant delay passes that test too, and each start would take several slots longer. |
| The `Date` header | Proxies replace it, and it lacks `clock_advance_ms`. |
| Confirmation by all upstreams | One silent or lying upstream would keep the follower from starting. |

**What remains impossible.** Take a follower without its latest directory, whose clock is behind by *d*, and an upstream that replays everything,
its time included, with a delay of *d*. The follower's disk, clocks and inputs then equal those of a correct start *d* earlier, which must become
ready. Only a quorum's signature on a nonce of the follower could tell them apart, and validators sign nothing for anonymous clients. So it takes
two faults: the slow clock, and an upstream that lags and gives a wrong time or none. Once another upstream has proved a checkpoint over a slot
ahead of the clock, the follower is stale. With its own directory it never goes back, because it answers only from its durable tip.

**Cost.** Readiness needs a checkpoint after the first poll, so a follower that loads for longer than a slot waits up to a slot more.
An upstream whose clock is ahead by *d* confirms *d* later.

**Test.** `a_follower_is_not_ready_below_a_height_that_was_reported_before_its_start` on processes, and
`readiness_needs_an_upstream_that_has_finalized_after_the_start_by_its_reports_and_clock`.

**Review,** by a tester (a model). The argument holds for an upstream that delays its time with its reports, and is refuted for one that gives none.
- An honest relay of 0.2.0 that lags by 12 s made a wiped follower with a clock 12 s behind ready at height 6, after a start at 11. That relay's `/v1/status` has the right
  `time_ms`, so the inputs differ from a correct start's. The follower does not ask, which is a choice and no impossibility. A current relay gave readiness at 12, after a start at 10.
- The wrong time needs no liar: a current relay that shares the slow clock, as on one host, gave height 6 too.
- The chain does sign a nonce for a funded wallet: the reference of a payment. That helps a client, but not a follower, which has no key.

**An upstream of 0.2.0.** Until it is ready, a follower now reads `/v1/status` after each report without a time. If that read fails, the report confirms nothing. Only 401, 403 or 404 waive
the clock, because a proxy may never have passed that route, and its follower must still start. It costs one round trip for each such report.
The test is `a_follower_reads_the_clock_of_an_earlier_release_from_its_status`.
