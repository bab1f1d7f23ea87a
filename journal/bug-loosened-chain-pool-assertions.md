# Two chain tests no longer asserted where a block's payments are pending

**Found by.** The review of the tests' history (a model).

**Symptom.** 2b4bd5a deleted two assertions that a downloaded or restored block puts its payments into the
pool.

**Cause.** That commit [ended this adoption](replicated-acknowledgements.md) on purpose, since it charged a
faulty proposer's payments to honest nodes. R14 now keeps a payment pending at the holders of its batch,
so the old assertions contradict the rule. Neither test asserted the new one.

**Fix.** The import test checks for all 18,000 payments that exactly the holders have them pending. The
restart test, whose nodes have no intake log, checks the other holder, and the payment's inclusion.

**Cost.** None.

**Test.** `falls_back_to_a_chunked_body_and_verifies_each_signature_once` and
`restores_the_chain_and_the_lock_without_peers`.
