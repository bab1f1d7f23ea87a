# A node that reconnected excluded healthy peers as "misbehaved"

**Found by** testers (models), on 24 processes: 8 exclusions in 20 pauses of 2.5 s. It probably also explains the unexplained exclusions after a move and after a recovery in the [runbook tests](runbook-tests.md).

**Cause.** A missed broadcast counted if the peer was live at the verdict, 800 ms after the certificate. A proof that was broadcast before the session existed thus counted as withheld, and a slot's vote round and confirm round made two misses in a row.

**Fix.** A miss counts only if the peer has been live since the start of the round's slot. Counting one miss for each slot was rejected, because it would leave a real withholder its jobs for a slot longer.

| Simulation, one seed each | Exclusions before | After |
|---|--:|--:|
| 20 pauses of 7 of 24 nodes | 12 | 0 |
| 20 partitions of those nodes | 6 | 0 |
| 20 kills of those nodes | 21 | 0 |
| 6 one-way cuts of 8 of 25 nodes | 90 | 2 |

A node also judged by its own plan if the certified block had another, and never forgot a miss. It now judges only a round whose quorum has its own vote's target, and forgets a miss after 8 slots. The table predates both.

**What remains.** A top prover whose job is cancelled counts as missing.

**Cost.** A withholder that disconnects in every slot is not excluded. It could already avoid that by broadcasting one vote.

**Test.** `a_peer_is_blamed_only_for_a_slot_throughout_which_it_was_live` in `slotfin-aggregation`.
