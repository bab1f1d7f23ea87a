# A damaged account index aborted a node at each start, or was never rebuilt

**Found by.** The storage review (a model).

**Symptom.** The highest bit of a sequence number caused SIGABRT at each start. A kill during the
creation of the index gave 503 for good.

**Cause.** The panic marker covered only the opening of the database. Every system error but ENOENT, such
as EEXIST, was blamed on the environment.

**Fix.** Sequence numbers, lengths and manifests are checked before the database reads them, which also
prevents an abort on an allocation. Only a lack of resources or of permission prevents a rebuild. A panic from
unforeseen damage [still cost one restart](bug-account-index-panic.md).

**Cost.** Opening reads the journals twice, at most 128 MiB.

**Test.** `crates/account-index/tests/damage.rs`. Of the lowest and highest bit of every byte of a table, one
broke the old code: the highest of the ninth byte from the end, after which the index was not rebuilt. None
breaks the new code. `a_flipped_bit_in_a_table_omits_no_payment` had missed that byte, and now includes it.
