# Tests of the cheaper paths

The commits from 0ebc288 to 49af36e made many paths cheaper: blocks stored with the account indexes of arrival, the pool's
runs, spread comparisons of the key tables, candidates for followers, a bounded sync, and seals with a nonce. Each replaces a
check or a lookup by an assumption. This is a search for cases that break one, by reading the diffs and then running release
builds as separate processes. All runs shared four cores of a busy machine, so no latency is reported.

It found no lost payment, wrong answer, panic or deadlock, and one regression.

## Method

Clients sent 40 to 100 payments a second with skewed senders. 30% went to new or recently created accounts, which then paid
too. They recorded each acknowledgement and terminal status, and read old statuses again at every process. At the end:

- all blocks were equal on the compared processes, and each payment's parties and amount equaled those sent;
- each acknowledged payment was in the chain once, and no terminal status had changed;
- a sample of balances equaled a replay of the blocks.

## Runs

| Subject | Run | Result |
|---|---|---|
| Account indexes, snapshots, key tables | 4 nodes and 3 followers, two of them chained; 150,000 accounts; a snapshot every 2 to 5 blocks on three nodes. 57 rounds in 3 runs: kills, kills of all, wipes, pauses of half the stake just after a proposal, halts and parameter changes. A kill also deleted, truncated or corrupted one table, 84 times. In one run each start of a node chose 0ebc288 or 49af36e at random. | 53,397 acknowledged, none lost. Every block that a process served was final. `verify-data` passed. A follower that restarted in a halt answered 503, and became ready after it. |
| Seals and relays | 34 nodes, half on each build. 15 kills, each with a change of build, and a pause of 14 nodes for 15 s. | 5,805 acknowledged, none lost; no evidence. |
| The pool across epochs | 34 nodes, a third on 0ebc288. Three wipes, a key rotation and two removals, which cross the relays' threshold of 32. | 3,551 acknowledged, none lost. No origin was penalized in 99 samples. Both removed nodes could stop. |
| Candidates | A proxy withheld proofs from a chain of two followers, and passed a true candidate or a forged one: a valid empty sibling, a valid sibling in the next slot, or a wrong height, slot, proposer, count or state root. Then the first follower was killed and restarted. 21 rounds, in three epochs. | The valid ones were staged. The block, receipts, statuses and balances never showed them. |
| A sync without proofs | The proxy refused states and removed attached proofs. An empty follower synced about 50 blocks and a handover 6 times, 5 of them with a kill. | It left blocks to backfill 5 times, and its history ended equal. |

The first attempts at the last row proved nothing: the follower took a state difference, or each epoch had under 32 blocks.
The step discarded 33 to 45 blocks at once. Those above 32 are probably staged blocks from before a kill, which add no weight.

## The regression: proofs delayed every block request

The rate for followers had one queue. A follower needs a proof, headers and bodies in turn, and each request waited behind a
proof for every other follower. Beyond the rate that took over 5 s, so requests got 429, and the follower took its upstream for failed.

One member with 25 Mbit/s served the followers. Its proofs had 707 KB, so six need about 1.4 times its share. One run each:

| Build | Followers | Blocks behind, from 25 s after their start | `/health` |
|---|--:|--:|---|
| 0ebc288, without the limit | 6 | 0 to 1 | 200 |
| 49af36e | 3 | 0 to 1 | 200 |
| 49af36e | 6 | 3 to 11 | always 503 |
| One proof at a time in the queue (91a32e53) | 6 | 0 to 4 | mostly 200 |
| The same | 12 | 2 to 11 | nearly always 503 |

The first guess was a livelock; a longer run showed slow progress. Strict priority for blocks was not built, because one client
that requests blocks could then starve all proofs.

## Read only

- An index of arrival is one of a finalized account, which no fork or state difference changes, and storage still bounds it by the parent's state.
- Every change that can unsettle a batch discards its origin's runs, and a restart restores `has_replaced_origins`.
- The parallel drop of a state waits only for the execution threads, which take no lock.
- The chain of candidates that a lying upstream can build is bounded by the eviction of forks.

Not run: networks above 128 nodes, which alone use samples and the digests' back-off; conflicting batches; power loss; tables
with more keys than one step compares; full blocks; streams and statements during a forged candidate.
