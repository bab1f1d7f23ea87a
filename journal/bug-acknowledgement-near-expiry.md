# A node acknowledged payments that could no longer reach a block

**Found by** the black-box checker, which exempted it: 900 to 1,500 in each full run.

**Cause.** Admission took any payment until the end of its expiry slot, whose block is built at that slot's start. The 422 `expired` also followed the node's clock, and so could deny a payment that was being finalized.

**Fix.** From 1.5 s before the expiry slot the answer is 429, or 504 for a payment that the node holds. It is 422 only once that slot is finalized, so a retrying client ends with a finalized fact. Behind half a block of backlog, and at an observer after such a block, the margin is 3 slots longer. Holders grant a batch with a near expiry only behind a short backlog, and proposers take it first.

| Attempt | Result |
|---|---|
| A new code `expiry_too_near` | The released TypeScript client took it as final, and reported `NotAccepted` for a payment that was then paid. The code is `overloaded`. |
| Only the margin of 1.5 s | 18 of 40 seeds with concurrent bursts still lost payments. |
| The longer margin at every observer | A tester (a model) could not pay with a short expiry through an idle one. |
| The longer margin, and priority for granted batches | 1 of 500 seeds: the last proposer had denied what a quorum granted. An expiring batch that its origin has not demoted now leads the block's second half. |

The OpenAPI test expected no 429, and so failed whenever a generated expiry slot happened to be near. It now allows a 429 only with this cause, for that payment's slot, and checks the margin against a clock that it reads after the response.

**Cost.** A payment must be submitted 1.5 s before its expiry slot, or up to 13.5 s under load. A fault that prevents its last blocks still makes it expire.

**Test.** `expiry.rs` and `no_acknowledged_payment_expires_behind_concurrent_requests` in the pool. The black-box checks `admission`, `inclusion` and `expiry` no longer exempt it.
