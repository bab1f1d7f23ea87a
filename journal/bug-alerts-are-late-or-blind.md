# A stall of a minute fired no alert, and lanes did not count toward `max_accounts`

**Found by** a tester (a model), with the manual's Prometheus settings.

**Cause.** The rules' group had no `interval`, so Prometheus evaluated it once a minute, and the unit tests set their own. `SlotfinAccountsNearLimit` read the number of accounts,
while the limit also counts lanes and signer sets.

**Fix.** The group has `interval: 5s`. The new metric `slotfin_state_charged_accounts` has the count that the limit uses; for a node without it, the alert falls back to the accounts.

**Cost.** None.

**Test.** `tests/alerts/run.sh` checks the interval, and has a case with lanes. No test in CI runs a Prometheus server.
