# A resubmitted batch took seconds on a slow disk

**Found by** the review of open leads (a model): 2.9 s with reads of 1 ms.

**Cause.** The API looked up each finalized payment in turn, after the pool's deadline.

**Fix.** The look-ups run concurrently, and end at the request's deadline. The rest is undecided, as is a payment whose look-up finds the queue full.

**Cost.** On a slow disk such a batch can get a 504 with partial results.

**Test.** `a_stalled_look_up_leaves_a_resubmitted_payment_undecided`.
