# A withdrawn joiner's answers counted for the next node at its index

**Found by.** The review of epochs (a model), by reading.

**How it showed.** In a replica test, a node counted a connected quorum of the new set without any answer from it.

**Cause.** The failure detector, the contacts of R7 and early packets are kept by index, which a replaced change reassigns.

**Fix.** They are discarded when a node beyond the members' indexes disconnects. Bans and demotions concern members only.

**Cost.** A joiner that reconnects starts with no history.

**Test.** `the_answers_of_a_withdrawn_joiner_do_not_count_for_the_next_node_at_its_index`.
