# Review of the fixes for followers and state downloads

By a tester (a model), on processes, with one run of each case.

**Held.**
- Nine followers of this release and of 0.2.0, in a mixed chain of four, behind members of both, behind Caddy and behind round trips of 400 and 800 ms.
  After restarts, wipes and a pause under load, each was ready within 9 s, with a member's balances (80 sampled).
- Downlinks of 2 to 10 Mbit/s with queues of up to 3 s and up to three upstreams: no probe failed. Packet loss and TLS were not tried.
- A follower that continued without headers restarted with either release, and served all payments once the headers came.

**Found.**
- [Backfill served unlinked blocks](bug-backfill-serves-unlinked-blocks.md). Fixed.
- Open, without a test: after such a sync, `/v1/blocks` still serves old blocks that were read before it, until a restart or, by reading, until the API's cache of 16 drops them.
- Behind a relay of 0.2.0 with a gap, a follower stays stale while that relay's backfill advances, because each new header restarts the 8 slots.
- [The limit on slow clocks](bug-follower-with-slow-clock-goes-back.md) is partly a choice.
- By reading: while a state's source is silent, another upstream that answers without a state makes the download discard its parts after 1 s.

**Changed tests.** `a_sync_is_stalled_only_while_no_peer_serves_it` is as strict. With blocks of 1,000 payments, the earlier code needed over 20 slots, because it
discarded a nearly complete state again and again, and the new code needs 2. With 4,000, both have the same stages until they finish after 8 slots.
In both, the sync counts as stalled for its last 2 slots, while a block of 4,000 payments arrives at 1 Mbit/s. The test does not look at that time.
The other changed tests are as strict or stricter.
