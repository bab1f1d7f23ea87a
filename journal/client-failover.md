# Random failover, a shared backoff and a budget for hedged requests

## Problem

With single wallets, a crash of a third of stake during a burst of 9,000 tx/s gave a p99 of 6.8, 7.0 and 23 s, against
5.7 s with batches. The nodes finalized every block in its slot and refused nothing, so the cause was on the clients' side.

- Submissions and merchants shared four threads of the generator, and needed up to 5.8 cores. Submissions timed out, and
  their retries kept the backlog until 20,000 descriptors were open. We first suspected `TIME_WAIT`, but port selection was 0.6% of the profile.
- A client failed over to the next index. The node after the dead ones held 18,122 of 61,192 waits.
- Dead nodes drew 7,000 connection attempts a second, because each call found them dead by itself.
- A late client sees every answer as overdue, and each of its waits then sent an extra request every 250 ms.

Experiments before this change, with one run each on 23 cores. All reported that the generator fell behind:

| | p99, s | Submissions without an answer |
|---|--:|--:|
| Before | 35.9 | 153,198 |
| No hedged requests | 8.1 | 18,750 |
| 12 threads | 7.0 | 556 |
| A separate runtime for merchants | 6.2 | 220 |

The separate runtime is kept. More threads would take cores from the nodes in every run, and without hedged requests a
paused node costs 12 to 16 s; see [hedged requests](hedged-requests.md).

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Which node is next | Each client draws one random order. The first URL stays first, since it may be the merchant's own observer. | A draw for each call splits one client's batch of 1,000 over all nodes. |
| What a backoff does | It moves the node to the end of a pass. | Skipping it would break "every node is asked before an error is returned", on which payrolls rely, and would delay a client with one node. |
| How it grows | The delay is the age of the first failure, between 1 and 4 retry delays. | A count of failures reaches its limit with one failed batch. |
| What starts it | No answer, another chain, 503, or being overtaken by a hedged request. A paused node gives no error, since its request is cancelled. | `overloaded`, which may be about one sender. |
| The budget | Open hedged requests are limited to a quarter of open calls, and at least 16. | A token bucket is empty after a stall, when the next pause needs it, and its size depends on the client's load. |
| A client whose only node in use pauses | The first hedged request that wins marks the node as failed. Leaving it for a node that has not failed is then unlimited. | A plain budget needs four or more rounds to move all waits. |

## Effect of each part

From the cases that both libraries run against mock nodes. "Without" is the TypeScript client of 353a9c9:

| Part | Case | Without | With |
|---|---|--:|--:|
| Random order | 90 clients leave a node; the next of three others gets | 90 | 30 on average |
| Backoff | 20 calls alternate between two busy nodes; requests to a third, dead one | 10 | 1 |
| Budget | 200 calls at two silent nodes; hedged requests | 200; 1,299 for waits | 50 |

## At full size

`wallets-crash-at-peak.toml` on one idle 32-core machine, three runs of each commit, alternately. c04dbe3 has all
three parts and the merchants' runtime, and also the leases, with which the killed nodes vote 4 s sooner. The
parts were not measured separately here.

| | 353a9c9 | c04dbe3 |
|---|---|---|
| p99, s | 28.17, 8.26, 6.49 | **5.79, 5.79, 5.78** |
| p99.9, s | 36.58, 9.85, 6.94 | 6.02, 6.01, 5.98 |
| Attempts without an answer | 193,441; 29,231; 1,354 | 374; 648; 902 |
| The generator's delay at p99, ms | 3,289; 1,086; 514 | 80; 329; 161 |
| From a killed node's start to its first vote, s | 6.79, 6.77, 6.77 | 2.80, 2.77, 2.80 |

The generator is on time, below 100 ms, in only one of the three runs. It shares the cores with 16 nodes. Failed
connection attempts stay at 41,000, because each payment's first attempt goes to its drawn node, dead or not.

## Costs

- At the first slot of a pause, waits beyond the budget are hedged one interval later, 250 to 310 ms.
- The generator's merchants still start at a random node, dead or not. Those that share connections now also share backoffs
  and the budget, as the users of one client do. Independent merchants would try a second dead node more often.

## The rules as built

| Event | Reaction |
|---|---|
| A node is down, silent for a quarter of a slot, or answers 429, 503 or 504 | The next node is asked; a silent one still has 5 s. An answer whose bytes are arriving is awaited for a slot ([why](bug-clients-stay-at-slow-node.md)). Passes over all nodes repeat every second, for 30 s. A wait for a status continues as long as the nodes are stale. |
| A node is down, answers 503 or 504, or is overtaken by a later request to another | All calls of the client choose it as their next node only after the others, for 1 s, doubling to 4 s. One request then probes it. |
| Many answers are overdue | Extra requests are open for at most 16 calls, or a quarter of all. Those that leave a failed node for one that has not failed are not limited. |
| A node refuses a request, or has pruned the answer | Each other node is asked before the error is returned. |
| A node has another chain id | It is skipped. Set the chain id, or the first node that answers defines it. The chain is checked again after `expired`, a refusal, a balance and a statement. |
| An error lacks one of the API's codes with that code's HTTP status, as a gateway's does | It counts as a lost answer, not as a refusal. |
| The node that gives the clock for signing has a diagnosis | The clock of another node without one is used. |
| Settlements wait over a quarter of a slot for their acknowledgements | Fewer are submitted at once: between 250 and 32,000, and 1,000 at first. |
| No terminal status or block 5/8 into the next slot | The other nodes are asked in turn, at intervals that grow from 1/16 of a slot to one slot. A follower moves to a node that has the block, and awaits it there. |
| No terminal status for 3 slots | The wait moves to the next node. When settling, a payment that it does not know is submitted again. |
| A stream ends, has no event data for 3 slots, or skips or repeats a height | The next node continues at the first undelivered height. |

The durations in seconds and the 3 slots are options.

Over plain HTTP a browser opens only 6 connections to a node. Beyond two open waits and two followers, a page therefore polls.

## Commit cb8c2c2

Three runs of `wallets-crash-at-peak.toml` on a quiet machine of 32 cores without IFMA passed with lag 1, and a p99 of 5.93, 5.91 and 5.82 s. The killed nodes voted 3.1, 3.1 and 2.8 s after their start. The generator was still not on time: it sent 424, 232 and 291 ms late at p99. The runs of 353a9c9 that were to alternate with them did not start, because that commit lacks the file. So the 0.1 s more than at c04dbe3, on another machine, is no comparison.
