# A known id with a bad signature got 202

**Found by** a tester (a model), once.

**Cause.** An id does not cover the signature, and a known id is never refused for load. Wherever a node skipped the signature check, a forged copy thus got the id's status: under overload, without finality, after a timeout in the queue, and at a stale node, whose pool is not asked. No money could move, but the answer said that the submitted bytes were valid.

**Fix.** No 202 is given for a signature that nobody has verified.

| The id is | Check |
|---|---|
| pending | The pool compares the submission with its verified copies. Another signature that it had no time to verify gets 504. A refusal would be wrong, because one id can have several valid signatures. |
| in a finalized block | The pool has no copy, so the API verifies the signature beside its look-up, in the queue that clients share equally. |

Verifying known ids in the pool's first task was rejected: that task has no fair queue, so a flood of forged copies would bypass the cheap refusal.

**Cost.** A retry of a finalized payment is verified twice.

**Test.** `a_pending_id_with_a_bad_signature_is_never_acknowledged`, `a_finalized_id_with_a_bad_signature_is_refused_even_if_the_pool_verifies_nothing`.
