# An observer whose keys a pending change rotated in exited in a loop

**Found by** the epochs review (a model): 7 exits in 15 slots.

**Cause.** A process took the index of any pending update with its identity, although a rotated index belongs to the old keys until the handover.

**Fix.** Only an index beyond the current set is taken from a pending change.

**Cost.** Such an observer cannot accept the change; it gets the index at the handover.

**Tests.** `recovery::an_observer_takes_the_index_of_a_rotation_only_at_the_handover` in the `node_process` suite. Its first draft passed without the fix, because a rotation alone does not change the peer set; the change must also add a node.
