# Mistyped operator keys prevented every later change

**Found by** a tester of changes (a model). Two of four nodes got an operator key with one wrong digit that left a valid
point. Nobody could approve for half of the stake again, and only a change can replace an operator key.

**Cause.** It was the only key that nobody had to sign with before it took effect. Validator keys have proofs of possession,
and identities of over two thirds of the new stake sign the acceptance.

**Fix.** `keygen operator` writes a public file with a signature of the key over itself, and `change propose` takes only that
file. `--from` writes it for an existing key.

A checksum on the hex would catch typing errors, but not the key of another kind or of a discarded file. A proof inside the
change would let every node check it, but would alter the handover encoding, which released verifiers parse.

**Limit.** A change file that is edited by hand is not checked, and a secret key can still be lost later.

**Test.** `changes::a_version_1_chain_takes_two_changes_without_a_restart`.
