# A member's flood on one topic kept a restarted node from catching up

**Found by.** A tester (a model), with a scripted member of under 5% of stake. It repeated a `Message::State` of 1.5 million one-byte chunks on
`Topic::Blocks`, at 700 Mbit/s. After 15 slots, the restarted node was still at height 2 of 22.

**Cause.** The chain's thread read `Topic::Sync` and handovers only while `Topic::Blocks` was empty, and each such packet took 70 ms to
[decode](bug-lists-without-maximum-length.md). The three drivers had three loops, and only the replica's guarded its lowest queue, by a count of inputs.

**Fix.** `InputSelector` selects the next input of the replica, the chain and the pool. The node's own commands and results go first: each results from an
input that the thread has read, so they cannot be a flood. The queues of peers and clients share the measured time while they compete. The first has a head start of
2 ms, and three times the share of each later one.

Rejected: one input of a lower queue after `n` of a higher one. With packets of 70 ms and the replica's `n` of 64, sync would get one answer in 4.5 s. With `n` of 1,
costly packets in the lower queue would take nearly all of the time instead.

**Cost.** A burst of control packets beyond 2 ms now yields a quarter of the replica's thread to waiting partials, instead of one input in 65. Each input takes two more reads of the clock.
The simulator has its own queues, so it runs none of this.

**Test.** `a_sync_answer_does_not_wait_for_the_end_of_a_flood_of_blocks` runs the loop of the chain's thread, and those of `input_selector.rs` check the shares.
