# A copied block file caused a false exit with code 4

**Found by** the operator review (a model). After a restart from backups, files of the reversed chain were copied to a node. One lay at the height of a terminal block, and the node reported conflicting finality.

**Cause.** The comparison of a handover with the chain trusted the file at that height, without linking it to the commit record.

**Fix.** A different file is no conflict if the headers link the terminal block to the commit record. If they link nothing, the node still stops.

**Cost.** One walk over the headers, only after a mismatch.

**Test.** `epochs::a_file_of_another_chain_at_a_terminal_height_is_no_conflict` in `slotfin-storage`.
