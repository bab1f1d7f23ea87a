# Review of the fixes from four reviews

By a tester (a model), who wrote none of them. It changed no product code, and added two expected-failure tests.

## The fixes

Reading found no bug in 078a2f1e (the timeout of heavy clients), 7760702d (a distant member's window), 1fb373df (the end of a demotion), fc892518 (the preferred node) or 3687abe5 (encoding in the queue).

Only the last was run on real nodes. GET and HEAD of genesis, validators and a statement had the right statuses, types and lengths, also with bad parameters. 1,000 reads of a small genesis from 32 threads all succeeded.

## One member can cause a verification backlog

The lead of [the earlier review](review-overload.md#not-tested) is confirmed for the pool. While consensus uses a node's cores, 140 copies of one valid batch of 500 payments (11 MB) make it report a backlog, which lasts for 2 slots. By reading, the node then lowers its clients' priority, and downloads any certified block for which it lacks a batch. During that download it drops the queued batches of honest members. The cost on real nodes was not measured.

**Cause.** `update_backlog` counts all queued bytes, before any packet is screened.

**Not fixed.** Three rules were considered, and none was built:

- Ignoring excess packets would disable [the rules for lagging nodes](lagging-nodes.md). The shares total 32,768 payments a second, so most of a heavy honest load is excess.
- A cap for each source would disable them where one entry node has the load, and several faulty members would pass it.
- Screening before the count would remove copies, but not distinct batches.

**Test.** `known_issue_one_flooding_member_causes_no_verification_backlog`.

## Two random seeds with a forced size of 140

Both still fail at 9702677e.

**Seed 1233** already had a test: `known-issues/burst-beside-faulty-relay.toml` is a reduction of it, and still fails.

**Seed 1398.** 15 of 33 nodes are restored while 18 have uplinks of 10 Mbit/s. The remaining nodes form no certificate for over two slots, and two of them exceed the lag limit for 0.2 s. Seeds 1 to 12 of its scenario pass, and so did the smaller variants tried at that rate. `--shrink` had no result within 60 s.

`known-issues/restores-leave-slow-quorum.toml` has the same two faults in a harsher form: restores leave 11 of 16 nodes, all at 4 Mbit/s. It fails in 7 of 32 seeds, and in 6 without the forced size. So it resembles `slow-needed-nodes.toml`. That it shares the cause of seed 1398 is not proven.

**Test.** `known_issue_finality_continues_after_restores_leave_a_slow_quorum` searches the seeds.
