# One answer of 15 MiB aborted a follower with a capped address space

**Found by.** A reviewer (a model) read it in the SSZ library, and a tester (a model) showed it: "memory allocation of 754778112 bytes failed".

**Cause.** The library takes the length of a list of variable-size items from its first offset, and reserves that many items before it reads one: 192 bytes for
each 4 bytes of `Certificate.pieces`. The limits on certificates and changes were checked after the decoding. A member's packet reached the same decoders, and a list of
1.5 million chunks of one byte took [70 ms of the chain's thread](bug-blocks-flood-starves-sync.md).

**Fix.** `define_list_limit!` gives a field a maximum length, which is checked from the first offset or from the size. Each limit is one that a valid value already
had, so no stored or honest message is refused. All fields with variable-size items have one, and so have most with fixed-size items, and every `Bitfield`.

The other lists have fixed-size items, which take no more memory than their bytes. The size of their message is checked first, and is their limit: raw signatures,
rosters, manifests, history ranges, and the pool's messages. The records of an address answer vary in size, but it has at most 16 KiB.

Rejected: a list type with its limit as a parameter. It would also cover the variants of enums, but changes every use of these fields, and their JSON schemas.

**Cost.** None in speed or format. A peer that sends more than four counted votes, or over 24 pre-votes, is now penalized instead of being read in part. No release does.

**Test.** `a_list_is_decoded_only_up_to_its_maximum_length` and `a_state_part_has_at_most_eight_chunks`.
