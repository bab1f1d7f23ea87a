# `approve` signed an operator key that nobody holds

**Found by** a tester of the runbook (a model), who edited the key in `change.json`. Unusable keys for over a third of stake prevent every later change.

**Cause.** Only `propose` saw the key's proof of possession. The same held for the check that a new issuer or compliance account is a valid key.

**Fix.** `propose` copies each proof into the change file, outside the signed bytes. `approve` refuses a new operator key without a valid proof, and an invalid role account; the
other steps warn. A key that equals its node's identity needs none: acceptances prove the identities of over two thirds of stake.
A proof inside the change would let nodes check it too, but changes the id, and so needs a protocol version. Approvals of two thirds are needed either way.

**Cost.** A file with `operator_proofs` is refused by the command line of 0.2.0 as having an unknown field. A file of 0.2.0 with a new operator key needs
`approve --operator-proof NAME.operator.public.json` once, which keeps its id and signatures. Files without such a key are the same in both releases.

**Test.** `check_that_approve_requires_proven_keys` in `a_version_1_chain_takes_two_changes_without_a_restart`.
