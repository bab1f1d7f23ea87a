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

### Candidates (384ca39a)

After finality, each hop still fetched the proof, then downloaded, hashed and executed the block, and only then told the next
follower. Most of that grows with the block. But a validator has executed the block about a second before it is final.
So a poll may now also end with the header of the last executed block, the *candidate*. The follower prefetches it, and
announces it in turn. After finality a hop has the proof's transfer, its verification and one fsync.

4 nodes, 64 validators, 200,000 wallets, 9,000 payments a second throughout, and two followers, all on 4 cores of a busy machine.
Three alternating runs of 15 blocks, from a node's event stream to the follower's. The new binary is e0807502.

| Follower | Commit | p50 of each run | Largest of each run |
|---|---|---|---|
| First | 0ebc2883 | 152, 153, 164 ms | 220, 228, 278 ms |
| | With candidates | 72, 56, 76 ms | 103, 83, 104 ms |
| Second | 0ebc2883 | 208, 205, 236 ms | 277, 364, 349 ms |
| | With candidates | 115, 105, 127 ms | 150, 167, 187 ms |

One run of 384ca39a alone gave 60 and 115 ms at the median, and at most 93 and 147 ms. These proofs have 2 or 3 pieces, and those of 16
nodes have 11, so this is not the target's scenario.

| Option | Verdict |
|---|---|
| Report a verified proof before its block is held, and serve parts as they arrive | Not built: it shortens only the second hop, and requests would have to wait upstream. |
| Pass a proof on before it is verified | Not built: a forged one would cost the honest follower its standing downstream. |
| A query parameter for candidates | Nodes refuse unknown parameters. With the header `Prefer`, an earlier upstream works as before, which one run confirmed. |
| A route of its own | A second open request for each upstream, and a new path in every proxy |

A candidate is unverified, so an upstream could make a follower execute any block. It stays invisible without its proof, and an upstream
whose candidate is not the next verified block announces none for 8 slots. An orphaned block, or one that only a descendant finalizes,
therefore also costs 8 slots at the earlier delay.

### With 16 nodes (49af36ec)

`scenarios/followers.toml`, shortened to 100 s, with its burst of 9,000 payments a second and its pause: 16 nodes on one machine of 32 cores.
In one run of 25 blocks, the largest delay was 121 ms at the first follower and 165 ms at the second of the chain. That run meets
the target of 300 ms. It was not repeated, and not alternated with an earlier commit.

## Readiness after a rollback

A follower was `ready` with any checkpoint within 2 slots of its clock. With an old or empty directory and a lagging upstream, that
could be below what it had answered before. It cannot know its earlier height, and has no quorum to ask, but it needs neither:
a checkpoint of a slot after its start did not exist at the start, so its block is at or above everything reported by then.
That is a node's rule L5, with the same exception for a terminal block. It tolerates a clock that is up to a slot behind.
The start is measured on the monotonic clock, so a later correction of the clock corrects it too.

The cost is the wait for that checkpoint: up to a slot and its finality, where the start took 0.6 s. A checkpoint of the start's own slot
would do with an exact clock, but leaves no slack.

## Followers and the uplink

Proofs and the last blocks had only a limit for each client. The trial: 4 nodes with 64 validators at 1,000 payments a second, of which two are
limited to 100 Mbit/s by `tc`, with a queue of 100 ms. Clients at different addresses fetch only proofs from those two: first 200 each that
wait for the next proof, then 30 each that ask four times a second. Three alternating runs, 7 slots for each load.
Without them, finality comes 1.0 to 1.3 s into the slot.

| | 0ebc2883 | e0807502 |
|---|---|---|
| Taken by the clients | 85 to 98 Mbit/s | 29 to 38 Mbit/s |
| The uplink that the node then measures for itself | 3 to 13 Mbit/s | 126 to 137 Mbit/s |
| Finality in the first slot that was counted | 2.5, 2.4, 2.4 s | 1.1, 2.9, 2.6 s |
| In the later slots, at most | 1.7, 1.6, 2.0 s | 1.3, 1.3, 1.4 s |

So anonymous followers did starve a validator. These small proofs still got through, but 16 nodes need 7 Mbit/s. Both classes of answers now
have a total rate on a member, by default at most a quarter of its measured uplink each.

- A fixed 50 Mbit/s, as for history, would hold one proof of 2.5 MB for 400 ms. So the default is 200, and half a second of it may be sent at once.
- A fixed 200 protects no slower link, hence the measured rate.
- **The first slot is no better.** `tc` was applied after the nodes' start, so the link was unmeasured until the clients had filled it once.
  A link that is slow from the start is measured then, but that was not run.
- At first, proofs and blocks shared one queue, and the trial fetched only proofs. A tester ran six real followers on a member with 25 Mbit/s, about 1.4 times
  their rate. Each request for a block waited behind a proof for every follower, and they lagged 3 to 11 blocks, against at most 1 without a limit.
  With one proof at a time (91a32e53) they lag at most 3. Twelve still lag 2 to 11.
- Beyond the rate, most polls got 429. The operator's own followers have no priority.

## Found by a tester

| Fault | Cause | Fix |
|---|---|---|
| One lying upstream took a follower to 1.2 to 1.7 GiB | 64 open answers of up to 64 MiB each | Padding is not stored, and one upstream's answers share 24 MiB. |
| Beside an upstream that answered 14 s late, blocks were up to 14 s late | One slow answer penalized the good upstream for 30 s, and the chain asks a penalized peer only after all others have failed. Three late ones also used up the copies of a request. | A follower asks any idle upstream while the others are busy or 250 ms late. Extending only the copies to them was not enough: a late upstream with a full window was sent no request to copy. Members keep their rule, since they have many peers and scarce uplinks. |

It found nothing with 65,000 fuzzed requests, 45 runs on bit-flipped answers, wrong clocks, replayed reports, rolled-back
directories, pruned upstreams and kills.

## Open

- No run had a network between follower and upstream. A hop then adds at least half a round trip, and the transfer of 2.5 MB of proof.
- A slow clock together with upstreams that all delay their proofs by as much [cannot be detected](bug-follower-with-slow-clock-goes-back.md).

## The present routes and rules

| Route | Answer | Limits |
|---|---|---|
| `GET /v1/finality?after_round=&wait_ms=` | The latest proof with its header, which may precede the upstream's fsync, once its round is later or the wait has ended. With `Prefer: candidate`, also the header of an executed block without a proof. | A wait of 120 s |
| `POST /v1/sync` | Headers, a part of a block or of a state, a handover or the pending change | Requests of 1 KiB |

Their bodies are binary, and clients share the two rates equally. A follower becomes `ready` by finalizing a checkpoint that its clock and an upstream place after its start,
within 2 slots of its clock. Besides a node's rules, it is stale while a proof is over a slot ahead of its clock. It serves a block once headers link
it to a verified proof of its current epoch, and both are fsynced. `backup`, `verify-data`, `archive export` and `export-balances` take its configuration file.
