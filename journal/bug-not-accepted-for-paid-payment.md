# A paid payment was reported as not accepted

**Found by.** Two client reviews (models).

**Symptom.** `NotAccepted` or exit code 1 after a gateway's 504, with a standby URL that ends in `/v1`,
from a node that had been paused for 8 s, and with standard output on a full disk.

**Cause.** Any error with a code counted as a lookup of the id by a current node, and an output error
replaced the verdict.

**Fix.** A refusal needs one of the API's codes with its own HTTP status. An error of the chain check is
a failure of the node. When settling, a refusal must be repeated by a node that has finalized the current
slot, and one that precedes the node's lookup is followed by a lookup. The first version trusted
`insufficient_funds` from any node that was not stale, which may be 3 slots behind. A result that cannot
be written gives exit code 3. Both libraries also read the per-payment `results` of a 504.

**Cost.** A refusal takes up to one slot longer when settling.

**Test.** `crates/client/tests/verdicts.rs`, `clients/typescript/test/verdicts.test.ts`, and
`a_failed_output_neither_aborts_a_payment_nor_denies_it`.
