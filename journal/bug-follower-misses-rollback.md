# A follower did not notice a restart from backups

**Found by.** A client review (a model).

**Symptom.** With a backup 30 blocks old, the shop kept a reversed order and released no new one, without
an error.

**Cause.** Only the next block's parent was compared, and the restored chain had no block at that height
yet.

**Fix.** At each connection, a node whose tip is at or after the slot of the last delivered block, but at
a lower height, shows a fork. A stored cursor has no slot, so the current slot plus 2 bounds it.

**Cost.** One status request for each connection. Detection takes up to one stall timeout.

**Test.** `a_follower_stops_if_the_chain_has_become_shorter_than_its_cursor`, in both libraries.
