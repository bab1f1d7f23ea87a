# 17 invalid requests a second failed most payments of another client

**Found by.** A tester (a model). One client kept 12 requests open, each with 227 transactions of 16 wrong signatures. At a node with two cores, half
or more of another client's payments got 504 or 429.

**Cause.** The fair queue charged a request by its entries and never divided it. Bisection makes an invalid signature about ten times as costly
as a valid one, so one task took 330 ms. Four of them ran or waited in the queue that also prepares every other request.

**Fix.** `VerificationQueue` charges by estimated CPU time, and divides a request into parts of the cost of 1,024 valid signatures. A key of a new signer set
costs 3 more. After a check with `k` invalid signatures, their clients are charged `3 + log2(k)` times as much for a minute, so their parts
shrink to about 80 signatures. The API's own checks of finalized ids got a queue of two threads, apart from look-ups.

Rejected:
- Measured time. The pool is deterministic, and a busy machine would charge honest clients for its delays.
- Returning the rest of a request to the end of the queue after each part. Under overload every request would be half verified when it times out.
  All parts are queued at once instead, in order.
- Stopping at a transaction's first invalid signature. By the count of levels it halves the cost, and does nothing for plain payments.

**Cost.** A batch of valid payments is still one task. A request of over 1,024 entries can be refused in part when the send window closes.
A gateway that forwards some invalid payments gets a smaller share while the CPU is short. The first checks of a new address are charged as
valid, and can each take about 100 ms.

**Test.** `a_flood_of_invalid_signatures_fails_no_payment_of_another_client`, in virtual time, and `a_request_that_is_verified_in_parts_has_its_results_in_order`.
