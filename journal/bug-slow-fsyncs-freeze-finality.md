# Slow fsyncs froze finality while the head advanced

**Found by.** Two reviews (models), on real processes.

**How it showed.** With 850 ms for each fsync on all nodes, or 1.5 s on a needed one, the lag reached 9 to 22.

**Cause.** Locks were saved after their slot, as with [delay and loss](bug-delay-and-loss-stall-finality.md), and behind a growing queue of optional writes.

**Fix.** Late rounds, and a bounded store queue: only the newest waiting lock is written, staging waits for other writes, and a block's fsyncs overlap. A node whose vote took over an interval leaves out one slot after a late one. Both cases now have lag 2 on real processes.

Voting in every slot failed, because lateness accumulates. Keeping the measurement after a left-out slot stopped a node's votes for good.

**Left open.** At 2 s on a needed node, the limit was still exceeded. The node needs four fsyncs in a row (vote, lock, confirm vote, finality), or about 9 s, and manages every second slot: 8 + 9 = 17 s against 16 allowed. Left to try: save the next vote's watermarks in the slot that it leaves out.

**Cost.** A short-lived thread for each staged block.

**Test.** `slow_fsyncs_do_not_stall_finality`, `one_slow_signature_sheds_only_one_slot`.

Fsyncs of 2 s were [fixed later](slow-disks.md).
