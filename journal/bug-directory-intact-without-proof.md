# A directory counted as intact without a proof that the node's keys wrote it

**Found by** two testers (models), on real processes. Each case turned a `finalized` payment into `expired`.

- A member started on the directory of a follower that had stopped before the member joined, and got no `data_loss` flag.
- Restored directories lost their flag with the file `node-record`.

**Cause.** The code listed the signs of a foreign directory, and took everything else for intact. A directory without identities
was flagged only if the keys already had an index. An absent record was taken for one of the first release, whatever the format.

**Fix.** `bind_to_identities` sets the flag unless there is a proof: the record has one of the process's identities, or the keys were
the owner's in the epoch of the last vote in the watermarks. An absent record is `corrupt` above format 1, and the upgrade of
format 1 writes a record before it raises the marker. Reading for the same mistake found three more cases, which the rule covers:

- A follower left an observer's identities in the record, and cleared its flag. It now erases them.
- After a rotation, the new keys were intact on the directory of the old ones, although they may have signed elsewhere since.
- Any keys without an index were intact on a member's directory, and the member's keys were intact after them.

The first design compared only the identities. It would have flagged intact directories of 0.2.0, which did not record the next keys
of a reload, and those of formats 1 and 2, which have no identities. Hence the second proof. A node now records its keys at each change,
and `accept-checkpoint` and `watermarks import` record them too, or the next start would set the flag again.

**Cost.** No format changes. A node that starts with rotated keys that it never held as next keys has the flag until it is ready. So has
an observer of format 1 or 2, once. A directory of format 1 without a record stays intact for the keys of genesis: 0.1.0 wrote none, and
all its nodes upgrade together, so the flag would halt the chain.

**Test.** In `data_loss.rs`: `the_directory_of_a_follower_is_intact_for_no_keys`,
`the_directory_of_a_member_is_intact_only_for_the_keys_that_wrote_it_last`, and the second case of
`a_detected_loss_sets_the_flag_until_the_finalized_block_is_accepted`, which had asserted the fault.
