# Open: the network admits more than its slowest member verifies

**Found by** a tester (a model), on four processes at 120,000 tx/s, one of them with one core. After a crash of a fast node, nothing was final for 15 s, and up to 64,000 acknowledged payments were overdue. A slow disk made it 30 s.

**Cause.** The send window, the block limit and the proposer's choice of batches all follow the fastest quorum. A slower member falls behind without a bound. Once the quorum needs it, it must verify that backlog before its first vote.

**Fix to try.** Close the send window while a live member lags by over a slot. Keep a floor above the customer's load, so that a faulty member cannot throttle the network further.

**Test.** `known_issue_admission_outruns_the_slowest_member` in `slotfin-mempool` shows the backlog. It does not show the stall, because the simulator gives all nodes the same cores.
