# `timeoutMs: Infinity` ended TypeScript's `writeLane` at once

**Found by** a tester (a model).

**Cause.** `setTimeout` replaces a delay above 2^31 - 1 ms by 1 ms.

**Fix.** Every timer that an option sets is clamped to that limit, 24.8 days, and `wait_ms` to the API's 120 s.

**Cost.** None.

**Test.** `a timeout beyond the range of a timer does not end a write`.
