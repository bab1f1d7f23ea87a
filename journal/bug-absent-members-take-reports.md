# Absent members took the reports that a proposer needed

**Found by** a tester of the core (a model). Four members ran beside 300 that were down, with 7% of stake. Of 8,000 acknowledged payments, thousands expired beside a nearly empty block. [Removed nodes](bug-removed-nodes-count-as-members.md) had the same effect.

**Cause.** In a large network, each node reports to a few members by a public schedule, whether they are reachable or not. The proposer got no report, so after 1.5 s it took no batch for widely held, and a block has only a 64th of its limit for such batches.

**Fix.** A node that reaches less than half of the members also reports to the reachable ones, with the fanout of a network of their size. Those reports add holders and start repair. They count in no poll, so a faulty node gains nothing that it did not have.

**Cost.** Such a node sends up to 22 more reports in a period. With hundreds of reachable members and many more absent, polls remain slower than in a full network; that was not measured.

**Test.** `many_absent_members_with_little_stake_do_not_throttle_a_block`.
