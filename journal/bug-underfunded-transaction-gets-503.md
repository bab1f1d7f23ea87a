# An underfunded transaction of a busy account got 503 instead of 422

**Found by** a tester (a model). A merchant that received 1 unit ten times a second submitted a transfer of 1,000 times its balance, and got 503 `syncing` for 47 of 158 requests.

**Cause.** The refusal counted as retryable if any unfinalized block raised a debited balance, by whatever amount.

**Fix.** The ledger's own check runs again with the highest unfinalized balances, and the refusal is final if funds are still missing. Those balances can exceed the finalized supply, so the check's sums saturate; no outcome in a block changes. A `supply_overflow` is still retryable after any change of the issuer's balance.

**Cost.** A second check of an underfunded transaction.

**Test.** `transactions::unfinalized_funds` in `slotfin-mempool`.
