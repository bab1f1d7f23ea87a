# Memory bounds

The first release had no bound on its state, and its buffer limits were counts that multiplied badly.

| Case, on eacad40 | Result |
|---|---|
| One wallet pays new accounts at 40,000 tx/s with the longest expiry | over 1 GiB within 3 minutes; under that cap, a crash loop and 49 slots without finality |
| Snapshots in that run | 5 times the blocks' bytes |
| 8,000 streams that stop reading | 6.3 GiB |
| 12,000 unfinished request heads | 974 MiB |
| Six slow readers of old blocks | another client's stream cannot resume |

[docs/memory.md](../docs/memory.md) has the rules and the current figures. Options marked *reasoned*
were rejected without being built.

## State limits are not validity rules

| Option | Verdict |
|---|---|
| A block over a limit is invalid | *Reasoned.* Nodes admit concurrently, so the last accounts are promised more than once, and an acknowledged payment then never fits. Old histories would need an activation height. |
| Execution declines the payment | *Reasoned.* Exact, but a third outcome breaks released receipt verifiers, the client learns it seconds after its 202, and the id still takes memory. |
| Fixed shares by stake for each node | *Reasoned.* Exact among honest nodes, but one of 1,000 nodes would get 32 accounts a slot, and a payroll needs 10,000. |
| Admission rules, checked again with tolerance at confirmation and at the pre-vote | Chosen. Every node sees every batch within a round trip, so each can account for the whole network. History and chain id are untouched. |

The cost is that the bound is soft: a block over the limit is finalized if no backup proposes, and a
faulty origin can use the whole creation rate by itself.

Fairness uses one rule: a sender may hold no more than it leaves free. It needs no count of senders,
and a lone payroll still gets half of the rate. Senders are counted in a count-min sketch of 16 KiB,
because an exact map would itself grow with a flood. An id is charged by its lifetime, since that is
what it occupies. The default for ids was first 6 million; full blocks with the clients' expiry of 15
slots hold 4.2 million, which would have entered the reserve, so it is now 32 full blocks.

**A wrong guess.** Origins were first held to their stake share in the whole reserve. In the
simulated `byzantine-flood.toml`, a third of stake fills the ids up to the reserve with the longest
expiry, and the busiest honest entry node then hit its share:

| Shares by stake apply | Honest p99, limit 2,000,000 | Limit 8,388,608 |
|---|--:|--:|
| above two thirds | 23,031 ms | 5,261 ms |
| above five sixths, which long expiries cannot reach | 5,262 ms | 5,261 ms |

Over 800 s, five lifetimes of the flood's ids, the second rule also gives 5,261 ms.

## Snapshots

Both default intervals now come from the current state's bytes. The interval of 512 blocks had the
same fault as the one in payments: an idle chain with 2 million accounts wrote 80 MB for every 2 MB of
blocks. It now waits 19,532 blocks, which a restart replays. The choice between downloading blocks and
a state keeps 512, because there a block costs round trips and not bytes.

## Network queues

The limits for each peer summed to 136 MiB, or 133 GiB for 1,000 peers. Dividing a budget by the
number of peers (*reasoned*) leaves 43 KiB each, less than one batch, although a broadcast's body exists once.
So a packet is charged once until its last queue drops it, and the longest queues are trimmed. In
the unit test, 999 stalled peers stay within 16 MiB while the reading peer loses nothing.

A frame that is still arriving is outside the budget. Charging it first would let a few peers hold the
shared quota with unfinished frames.

## HTTP

- A stalled stream held six queued chunks of 90 KB and more in `hyper`, 800 KB in all. A chunk now
  owns its permit until the socket accepts it. Without free permits a response continues in 8 KiB chunks
  that are part of the connection's charge, so nobody waits for a stalled client.
- The kernel's send buffer, up to 4 MiB a socket, is invisible in the resident size but counts in a
  cgroup. With `TCP_NOTSENT_LOWAT`, 1,560 stalled streams held 76 MB.
- `hyper` needs about 24 KiB for any connection, so 20,000 do not fit 1 GiB in any design that keeps
  it. Refusing new connections would give the server to whoever stalls first; they replace stalled ones.
- Slow readers held their blocks for the 30 s of the send timeout. Disconnecting them (*reasoned*)
  starves a client on a slow link forever. They now release the block and load it again.
- **A bug that only the benchmark found:** the first 8 KiB of a batch request were counted as a large
  head. Under the flood, 2% of ordinary batches got a 400. No functional test had sent a body while
  that quota was empty; one does now.

## The 20-minute run

The flood's wallet reached the reserve after 4 minutes, and memory had no new peak after that. The p99
of 8.9 s missed the target of 8 s, at a load average of 65 to 190 on 32 cores. The first minute of an
earlier run, at about 50, gave 6.2 s. Slots finalized 1.0 to 3.9 s after their start, equally on the node
with the stalled clients and on one without, and in a sample of seven slots the first delivered its events
at most 39 ms later. That points to provers waiting for CPU; a run on a quiet machine must confirm it.

0.2% of the ordinary batches had to be sent to a second node, after a 429 or a closed connection. An
idle connection counts as stalled, so a flood of connections closes it.

## The run of ed27ad2

`scripts/bench-memory` runs four nodes with 1,024 validators, 2 million wallets and the budget of
1 GiB for 20 minutes. One wallet pays new accounts at 40,000 tx/s with the longest expiry, beside
3,000 tx/s between existing accounts. Node 0 keeps the account index, and every 25 s gets 8,000 streams that are
never read, 12,000 unfinished request heads and six slow readers of old blocks.

| Measure | Result |
|---|---|
| Peak resident memory | 595 MiB on node 0, at most 312 MiB on the others |
| Flood payments acknowledged | 667,595 of 48 million |
| A stream resumes and reads ten old blocks | 234 times, in 0.09 s at the median and 0.58 s at most |
| Payments between existing accounts, one in 30 timed | all finalized; p99 5.76 s, p99.9 6.08 s |

This is one run of commit ed27ad2, on 32 cores shared with builds and tests. The memory limit is
compared with the peak, and not enforced by a cgroup.

## The HTTP budget in full

| HTTP use | Share | When it is full |
|---|---|---|
| Connections, at 32 KiB each, or 56 KiB on a node with `api.tls` | 10/16 | A new one replaces one that has waited at least 1 s for its client to send a request or to read, from the client with the most. A client with an eighth of all replaces none of a client with less. Without such a connection it gets 429. |
| HTTP/2 and proxied requests, at about 5 KiB each; the ids of status batches at 112 bytes, and 640 during their look-up; unread responses; a client's own HTTP/2 connections, at up to 512 KiB each; TLS connections that have sent a record of over 4 KiB, at 96 KiB | 1/16, and what connections leave | The oldest request or HTTP/2 connection of the client that holds the most is ended. That client gets 429, and its new HTTP/2 connections are closed. |
| Bodies of batches | 2/16, at most 64 MiB | 429 |
| Response chunks, and request heads of 8 KiB or more | 1/16, at most 64 MiB | Responses continue in small chunks. A connection with a large head is closed. |
| Old blocks being sent | 2/16, or one block | Readers take turns of 250 ms. |

One client gets at most three quarters of the first three.

## How exact the state limits are

A payment that exceeds a limit in its entry node's view is refused as `overloaded`, with the parameter's name and value,
and with `retry_after_s` if that outlasts the next block. The client libraries do not retry a refusal for over 30 s.
Pending payments count as if they were finalized. Ids and the rate of new accounts are
[shared by balance](../docs/mempool.md#fairness). A payment uses one unit of ids for each slot until its expiry,
and the last third of the ids is kept for short expiries.

Allowances are not exact. Each node derives them from batches and finalized blocks, and saves them, so a sender gets its own again
at a node that has lost its disk or missed those blocks, and at each node that it uses within one round trip: an acknowledgement
cannot wait for an order of all requests. A faulty member is bound only by the three parameters.

Nodes admit payments concurrently, so they [grant](../docs/mempool.md#grants) up to a 32nd above a limit. Against a faulty node, the
others replicate no batch that exceeds a limit by a sixteenth, or its origin's rate by a slot. They
[pass over](../docs/protocol.md#faulty-proposers) a block that exceeds a limit by an eighth or creates eight times the rate.
That block is still finalized if no other is proposed.

## The present sizes

A state at both default limits takes 570 MiB. The payment pool has at most six full blocks; below the default block limit, up to two for each node. In the send queues, a broadcast counts once, and the longest queues drop first. An HTTP connection takes 32 KiB, or 56 KiB with `api.tls`. The allocator keeps freed memory for about 10 s.
