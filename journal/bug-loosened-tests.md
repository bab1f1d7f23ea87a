# Open: tests that were loosened after failing runs

**Found by** the review of the tests' history (a model).

| Test | State |
|---|---|
| Refusals before a full block; retries in separate requests; the pool's state limits | [Restored or replaced](bug-loosened-admission-tests.md); checked by the test review (a model) |
| The clock tolerance of separate hosts | [Replaced by measurement](bug-checker-ignores-clock-offsets.md) |
| 400 for a valid statement request | Restored |
| Merchants on shared HTTP/2 connections | Not restored; the README now describes that load |
| Three limits of the uplink estimator | Not restored; heavy loss has an expected failure |
| Missing blocks of removed nodes; the aggregation's justification bounds; clock steps of a majority in random seeds; `mean_cores`; the checkers' standing exemptions; the older transport, chain and baseline assertions | Not restored |

The test review also found gaps among the new tests. The payroll's rule for a previous month's import, and its 12-hour conversion, lost their unit tests. The proxy's two expected failures accept any exception, and the simulator's accept any liveness violation.
