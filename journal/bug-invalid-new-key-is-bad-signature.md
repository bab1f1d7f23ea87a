# A mistyped key in `set_signers` was reported as a bad signature

**Found by.** A tester (a model). A validly signed transaction with a mistyped new key got `bad_signature`.

**Cause.** The pool's verifier returns one boolean for the signatures and the keys of a transaction.

**Fix.** After `bad_signature` for a transaction with new keys, the API checks those keys on its queue for signatures, and answers `malformed` with the key.

Rejected: checking them while the request is parsed, which would block a worker for up to 130 ms. A cause in the verifier's result would change every check of batches and blocks for one message.

**Cost.** The keys of a refused transaction are checked twice. If that misses the request's deadline, the answer stays `bad_signature`.

**Test.** `an_invalid_key_of_a_new_signer_set_is_not_reported_as_a_bad_signature`.
