# Old batches filled a member's slow downlink (partly fixed)

**Found by** a tester (a model), on real processes. One member of four has a downlink of 10 Mbit/s, and falls behind during 16 slots of 9,000 payments a second. Then the load falls to 3,000, and another member crashes. Finality stalled for up to 16 slots, 34,000 acknowledged payments expired, and submissions were still refused 20 slots later.

**Cause.** Each origin queued up to 32 MiB of batches for that member, and sent them long after their payments were final. Priorities order only a sender's uplink, so on the downlink they competed with the state that the member needed.

**Fix.** The sender's queue drops an unrequested batch after 2 slots, as it already dropped a relayed one. Receivers are unchanged. A node that still needs the batch requests it, as after a full queue.

| | Before (two runs) | After (one run, on busy cores) |
|---|--:|--:|
| Queued at one origin at the crash | 30 to 33 MB | 10 MB |
| Largest lag | 11 and 16 | 9 |
| Acknowledged payments that were not finalized | 27,000 and 34,200 | 0, but 34,500 took over 5 slots |
| Slots until most submissions are accepted again | over 20 | 14 |

**Open.** During the burst, current batches still fill the downlink, so the member finalizes nothing and must sync once it is needed. Pausing the batches to a peer that is over 3 slots behind [gained nothing](lagging-nodes.md#the-bound-that-remains) in one run, so it is not enough by itself.

**Tests.** `unrequested_batches_are_dropped_after_2_slots` in `slotfin-egress`, and the expected failure `known_issue_a_peer_that_is_far_behind_gets_no_new_batches` in `slotfin-replica`.
