# A browser showed a cached balance

**Found by:** the clients tester (a model).

**Symptom:** After Back, a page got the balance from before a finalized payment.

**Cause:** JSON responses had no `Cache-Control`.

**Fix:** `no-store` is the default of every response.

**Cost:** None.

**Test:** `queries::no_cache_may_store_an_answer`.
