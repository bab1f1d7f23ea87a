# One flipped bit in the account index made statements omit payments

**Found by.** The storage review (a model).

**Symptom.** 200 with 62 of 83 payments after a flip in the file `current`, and with 24 of 25 after one
in a batch's sequence number.

**Cause.** `fjall` 3.1 verifies neither its manifest nor its sequence numbers. Each batch rewrote the
whole coverage record, so a later batch vouched for a lost one.

**Fix.** Each block's batch has a marker, and a height is covered only with it; others are indexed again.
The manifest is checked against the checksum in `current`. Trusting an older index's coverage was
rejected, because it may already be wrong. So was verifying every table at start: 20 GB for each day, and
their blocks have checksums.

**Cost.** An index of 51dd9d3 has no markers, so it is filled again in place, newest first: about 14
minutes for each day of history, with 503 for older heights meanwhile. Opening reads one marker for each
block. The checks depend on the format of `fjall` 3.

**Test.** `crates/account-index/tests/damage.rs`.
