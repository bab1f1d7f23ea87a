# The adversary of a node process did nothing after the first set change

**Found by** the review of open leads (a model): `equivocate` gave no evidence in epoch 1.

**Cause.** The first guess was `Packet::new`, which sets epoch 0. But the adversary already stamps each packet with the latest epoch that it knows. A node process gave it a copy of the genesis set, so it stamped epoch 0 on *all* packets of a Byzantine node, whatever the behaviour, and peers dropped them. The node was merely silent. The simulator passed the node's own sets, so its sweeps with changes did have working adversaries.

**Fix.** The interceptor's factory receives the node's validator sets. The adversary derives the devnet keys that the epoch assigns to its node, also after a rotation.

**Cost.** None for a real network, which has no interceptor.

**Test.** `after_a_change_each_behavior_uses_the_new_epoch_and_the_rotated_keys` in `slotfin-adversary`.
