# A running node never repaired a corrupt key table while accounts were being created

**Found by** a tester (a model). One flipped bit was still there after four updates, and `verify-data` exited with 1.

**Cause.** The scrub started over only once it had reached the end of the table, which moved with each new account. The scrub of blocks had the same mistake, above about 21,000 payments a second.

**Fix.** Each pass fixes its end at its start. Wrapping as soon as a slice reaches the current end still fails if the data grows faster than it is read.

**Cost.** None.

**Test.** `account_keys::a_corrupt_key_is_repaired_while_accounts_are_being_created` and `scrub::tests::one_cycle_from_any_height_finds_a_corrupt_block_however_fast_the_chain_grows`.
