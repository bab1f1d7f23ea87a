# The network admitted more than its slowest member verifies

**Found by** a tester (a model), on four processes at 120,000 tx/s, one of them with one core. After a crash of a fast node, nothing was final for 15 s, and up to 64,000 acknowledged payments were overdue. A slow disk made it 30 s.

**Cause.** The send window, the block limit and the proposer's choice of batches all followed the fastest quorum. A slower member fell behind without a bound. Once the quorum needed it, it had to verify that backlog before its first vote.

**Fix.** [Each origin limits what it has outstanding at a member that confirms late](overload-on-uneven-machines.md), down to a floor above the customer's burst. A member that falls behind anyway [catches up sooner](lagging-nodes.md).

**Cost.** In overload, the network finalizes what its slowest member verifies: about 40,000 instead of 110,000 tx/s before the crash in that case. A faulty member can lower admission to the floor. No format changes.

**Open.** Admission does not follow a member that is slower than the floor, or any member of a network of over 128.

**Tests.** `slow_members.rs` in `slotfin-mempool`, and `a_crash_that_makes_the_slowest_member_needed_stalls_nothing` in `slotfin-simulator`.
