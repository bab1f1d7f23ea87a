# A slow upstream with an old state held a follower beside a good one

**Found by.** A tester (a model). An upstream that was six slots behind reported first, and then sent a part every 5 s. The follower was ready after 72 s.

**Cause.** The first summary fixed the state, and only a stall ended its download. No other upstream still had that state, and each late answer raised the timeout.

**Fix.** An attempt measures its parts in each slot. If the rest would take over 2 slots, the peers that do not serve it are asked for a later state, which
becomes a second attempt. Once both are measured, only the one that will end first sends requests. The other keeps its parts, and resumes if that changes.
The target also follows a proof that is over a run of headers ahead. Before, an upstream that was 2,048 blocks behind kept every later state unverifiable.

- Replacing the slow attempt outright would discard verified parts, and on a slow downlink would never end.
- Running both to the end would halve the rate on such a link.
- A member starts a second attempt only if the first has one source. If several are slow together, its own link is the limit.

**Cost.** Two attempts can hold the parts of two states, and share the link for a slot.

**Test.** `a_slow_upstream_with_an_old_state_does_not_hold_a_follower_beside_a_good_one`.
