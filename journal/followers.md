# Followers

## Problem

A merchant's read replica was an observer, which nodes with two thirds of stake had to list. So waits, streams, receipts
and statements stayed on the validators. The target: anybody runs a replica that verifies what it serves, and a merchant
learns of finality there at most 300 ms later at p99, also through a chain of two.

## Design

| Question | Choice | Rejected, by argument unless it has figures |
|---|---|---|
| What syncs | The node's `Chain`, with HTTP exchanges for packets. State sync, backfill, archives, pruning, handovers and the exit codes came without code. | A light client over the block JSON: that lacks signatures and header fields, and would be a second sync. |
| Who answers | `SyncServer`, on the API's low-priority threads, with its own pinned states | The chain's request queues: anonymous clients would share the thread, the queues and the two pins on which a member's recovery depends. |
| Default of `api.serve_sync` | On | Off, as first designed: everybody would have to ask an operator again. The routes show nothing new, and a block is smaller there than as JSON. |
| The new risk of that default | An honest follower's backfill would fill a validator's uplink, outside the upload scheduler. So history is paced, at 50 Mbit/s on a member. | Counting history toward the client's byte rate, which was built first: a backfill then gets the follower's own polls refused. |
| The report | The proof, its header, and the epoch with the pending change | The proof alone. The header saves a round trip. It also shows a conflict in a round below the follower's, which the chain ignores. |
| Proofs of ended epochs | Ignored, also as conflicts | Otherwise retired keys could stop every follower. |
| Submissions | Refused with `no_finality` | Forwarding merges all clients into one share upstream. |

An upstream can only answer the request that it was sent. Redirects and backlogs, by which a peer prolongs a timeout, count as refusals.

A follower syncs every block, so its status first would have shown `sync_progress`, and failed `/health`, once a slot. It hides
a sync of up to two blocks. Readiness also looks at the highest verified proof, because a slow clock is current for some block of a long sync.

## Latency

`scenarios/followers.toml`, shortened: 16 nodes, 4,096 validators, 2 million wallets, three followers and all merchants on one
machine of 32 cores that ran nothing else, over loopback. The delay is from a node's event stream to the follower's. Three alternating runs each.

| 3,000 payments a second | First follower, p50 of each run | Largest | Second follower, p50 | Largest |
|---|---|--:|---|--:|
| Verify the proof, then sync (92d5b6dc); 27 blocks | 126, 98, 107 ms | 210 ms | 259, 185, 205 ms | 360 ms |
| Prefetch during the verification, on up to 16 threads (4342f9aa); 66 blocks | 78, 69, 75 ms | 116 ms | 165, 146, 155 ms | 225 ms |

The second row's medians include the 12 blocks around a burst of 9,000 a second, and its largest values do not. In that burst
the machine was saturated, the load generator fell behind, and the largest delays were 350, 187 and 152 ms at the first follower and
709, 441 and 470 ms at the second. The two changes of that row were not measured apart.

- The first guess was to announce the lock, so that a follower holds the block before its proof exists. At 16 nodes the lock
  precedes finality by only 120 ms, and verifying it costs 6 pieces of 40 ms, so it was not built.
- The proof is the larger half of the work: 11 leaves of 22 ms and 230 KiB each. A follower pays that modelled cost, and gets the padding.
- A prefetch starts from an unverified header. An upstream whose proof then fails never starts another, so it wastes one block's work once.
  The prefetch checks no payment signatures, like a sync: the block is visible only with its proof.
- In the burst, the second hop took about 110 ms longer than the first. The first follower answered its 12,000 waits before any new
  request, the second follower's included. Since 2ab842ae the two routes do not yield, and a proof is reported when its write starts.

### The gain of 2ab842ae

The same scenario for 70 s, with the burst from 30 s to 46 s and without the pause. Three alternating runs each, of 18 blocks,
so a run's p99 is its largest delay. Both columns include the burst.

| Follower | Commit | p50 of each run | Largest of each run |
|---|---|---|---|
| First | a365054c, the parent | 93, 92, 65 ms | 281, 190, 146 ms |
| | 2ab842ae | 79, 68, 78 ms | 181, 219, 212 ms |
| Second of the chain | a365054c | 198, 169, 154 ms | 654, 386, 465 ms |
| | 2ab842ae | 139, 135, 136 ms | 372, 335, 348 ms |
| With two upstreams | a365054c | 117, 92, 94 ms | 438, 164, 206 ms |
| | 2ab842ae | 91, 94, 82 ms | 233, 152, 186 ms |

The second follower gained: both its ranges lie below the parent's. For the other two, the ranges overlap.
**The target is met one hop from a node, and missed at the second follower in every run, by 35 to 72 ms.**
The load generator fell behind in all six runs, most in the parent's first, so the delays include contention for the cores.
The report does not say which block had the largest delay, and no run gave the followers a machine of their own.

## Found by a tester

| Fault | Cause | Fix |
|---|---|---|
| One lying upstream took a follower to 1.2 to 1.7 GiB | 64 open answers of up to 64 MiB each | Padding is not stored, and one upstream's answers share 24 MiB. |
| Beside an upstream that answered 14 s late, blocks were up to 14 s late | One slow answer penalized the good upstream for 30 s, and the chain asks a penalized peer only after all others have failed. Three late ones also used up the copies of a request. | A follower asks any idle upstream while the others are busy or 250 ms late. Extending only the copies to them was not enough: a late upstream with a full window was sent no request to copy. Members keep their rule, since they have many peers and scarce uplinks. |

It found nothing with 65,000 fuzzed requests, 45 runs on bit-flipped answers, wrong clocks, replayed reports, rolled-back
directories, pruned upstreams and kills.

## Open

- No run had a network between follower and upstream. A hop then adds at least 1.5 round trips, and the transfer of 2.5 MB of proof and 1.8 MB of block.
- The last blocks are not paced, so many followers of one validator compete with its votes, as many readers of `/v1/blocks` do.
- A follower whose upstreams have all lost the headers above its tip waits, where a node accepts a quorum's word that they are gone.
- An upstream that refuses states and omits the blocks' own proofs makes a new follower hold its whole sync in memory, unless a good one is beside it.
- A slow clock together with upstreams that all delay their proofs by as much cannot be detected.
