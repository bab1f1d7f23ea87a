# TypeScript refused valid receipts beside a member with opposite keys

**Found by** a tester (a model). A member with the secret keys x and -x made the verifier refuse each proof with its raw signatures, and after such a
handover every later receipt.

**Cause.** It verified the sum of a piece's raw signatures, here the point at infinity. The reverse held too: it accepted two signatures that were swapped, or valid only as a sum.

**Fix.** Raw signatures and their keys get random weights of 64 bits, as in Rust, and a signature at infinity is refused.

Rejected: verifying each signature after the sum fails. It leaves the false acceptance, and an attacker could force a pairing for each validator.

**Cost.** Two multi-scalar multiplications for a raw piece. Proofs, the usual evidence, cost the same as before.

**Test.** `clients/finality-proof-cases.json`, which both verifiers run. Four of its seven cases failed in TypeScript, and none in Rust.
