# A request for a reported block did not repair its index or proof

**Found by** the second operator review (a model). After one flipped bit in a payment index, the documented `GET /v1/blocks/<height>` answered 200, and `verify-data` and every `backup` still failed until the scrub reached the block.

**Cause.** The route read only the block's record.

**Fix.** It checks the file's other records too, as the scrub does.

**Cost.** A block that is served from disk reads its proof and about 9% more bytes.

**Test.** `repair::a_request_for_a_block_finds_damage_in_any_record_of_its_file` in `slotfin-storage`.
