# One value for the size of a network

**Problem.** Paths changed at 20, 32, 64, 128 and 131 nodes, and the size was measured in four ways. No test of a few nodes reached them. The only simulation of [the loop of false omissions](bug-proposals-suppress-reports.md) took 12 minutes and 21 GB.

**Decision.** `ChainSpec::scale` is a `NetworkScale`, computed once for each epoch, with one method for each path. A test forces a least size.

- *One count or two.* The member count alone would be simpler. But 0.2.0 selects digests, vote collectors and second provers by the number of hosts, and members without validators are legal. With 135 members and 130 hosts, new nodes would send digests that old ones ignore, and compute other plans. So the value holds both counts, and every threshold on which peers must agree is unchanged; a test lists them. Only three local decisions changed their measure: see [the bug](bug-removed-nodes-count-as-size.md).
- *Where a node gets it.* In genesis all nodes would agree, but a test switch would be part of the chain's format. It is a configuration key, and as with `fault_file` a node refuses it outside a devnet.
- *What a forced size changes.* The paths, the periods of relays, the fanout of reports, and the share of members that are distributors. Timeouts follow the real size, and so do the transport's limits at 128 sessions, which count connections. A survey draws about 22 nodes by stake, which is most of a small network, so a forced size understates how little a node knows of the holders.

## The smallest loop

All runs are unsampled, forced to 140, with faulty relays and the pool of dd5efdf8. The wrong guess was that the loop needs many nodes or batches. It needs finality late in the slot.

| Nodes, validators, cores, tx/s | Slot | Finalized at | Most proposals in a slot | p99 | CPU time |
|---|--:|--:|--:|--:|--:|
| 12, 4,096, 2, 600 | 4 s | 1.7 s | 1 | 6.3 s | 5 s |
| 40, 4,096, 2, 1,000 | 4 s | 2.6 s | 2 | 7.4 s | 48 s |
| 64 of weight 4, 4,096, 2, 400 | 4 s | 2.5 s | 2 | 7.3 s | 71 s |
| 32, 4,096, 1, 300; four seeds | 4 s | 2.9 to 3.4 s | 11, 2, 4, 1 | 7.4 to 9.5 s | 20 to 32 s |
| 12, 256, 2, 400; four seeds | 2 s | | 3 to 5 | 4.7 to 5.1 s | 4 s |
| 16, 256, 2, 400; four seeds | 2 s | about 1.6 s | 6, 6, 6, 4 | 4.3 to 5.9 s | 7 s |

On 12 nodes, continued reports changed nothing, so the loop was not the cause there. The last row is `scenarios/fleet/faulty-relays-forced-size.toml`, in 180 MB:

| Pool | Backup proposals, seeds 1 to 4 | p99 in s |
|---|---|---|
| dd5efdf8 | 23, 22, 40, 6 | 5.9, 5.8, 5.8, 4.3 |
| with continued reports | 10, 11, 14, 3 | 4.8, 4.9, 4.9, 4.2 |
| with the new verdict on omissions, direct batches for proposers and larger samples | 1, 2, 1, 0 | 4.2, 3.9, 3.9, 3.7 |

`lost_batches_start_no_loop_of_omissions_and_backup_proposals` runs seeds 1 to 3. The first two rows exceed both of its limits.

**Random scenarios.** `--forced-size` leaves the scenarios without it unchanged. 800 runs passed: 450 seeds at size 140, 150 more with changes, and 100 each at 40 and 70. Their load is 1 to 5 tx/s, so they test the paths and not their capacity.

**The cost of unsampled runs** has no cheap cause. The profile of 24 nodes is flat: `memmove` has 5%, and no other function over 2.5%; most is the pools' own work for each batch. Memory is about 750 bytes for each payment and node, and was not profiled.

**An open find.** Of 370 further runs at size 140, 80 with operators and 40 with transactions, one had overdue payments: 45,000 tx/s on uplinks of 20 Mbit/s, with a faulty relay and a bare quorum. The pool of dd5efdf8 fails it too. It is `scenarios/known-issues/burst-beside-faulty-relay.toml`, and fails in 6 of 9 seeds. Three seeds all pass at size 128 and all fail at 129, so surveys are the trigger. The probable cause, not traced: a survey acknowledges a batch that only a third of stake holds, and blocks then leave out what the quorum cannot fetch in time.
