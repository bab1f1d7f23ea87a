# Where the time goes

## Question

On one machine, the nodes and the load generator share cores and a disk, so a wait cannot be
attributed to a node. With one machine for each node of the customer's network: which phase takes
how long, what does a node do meanwhile, and why is the last node last?

## Method

Commit 353a9c9, one run of each case: 4,096 validators and 2 million wallets on 16 virtual machines
with four AMD EPYC cores, and four more with eight for the load. Tunnels that use the machines'
cores carry the traffic, with a round trip of 1 to 2 ms. A node is confined to two cores unless stated.

`scripts/profile-phases` reads the state of each thread of a node every 10 ms, and the node's own
times for each slot. A sample counts as *proving* if the prover is runnable, else as *computing* if
any thread is, else as *disk* if one is blocked on it, and else as *waiting* for a peer. Runnable
includes waiting for a core. Sending is the mean rate; at 1,000 Mbit/s, 27 Mbit/s are 2.7% of the
time. Times are medians over slots, in ms from the slot's start, and each share covers the time from
the previous phase's 90% to its own.

This is the customer's full size. 1,000 nodes were not run: they are known to stall after a cut, and
the changes for that are not built.

## The limit

A payment waits for the next block, 2.00 s at p50 and 3.96 s at p99. A node then proves its 256 votes
twice on one lane, for the vote and the confirm round: 2 x (160 + 1.17 x 256) = 919 ms. Two cores verify
the 11 confirm leaves of a quorum in 121 ms. Nothing else has to be in sequence, so no design with this
prover finalizes before 1.04 s.

| From submission to the merchant's event, s | p50 | p99 | p99 over the limit |
|---|--:|--:|--:|
| Limit | 3.04 | 5.00 | |
| `customer.toml`: 3,000 tx/s with bursts of 9,000, in batches | 3.72 | 5.76 | 1.15 |
| From single wallets, before the crash | 3.93 | 6.03 | 1.21 |
| From single wallets; 5 of 16 nodes are killed during a burst | 4.86 | **60.07** | 12 |
| 50,000 tx/s on four cores | 5.09 | 7.32 | 1.46 |
| That run with its rise to 100,000 tx/s, from the acknowledgement; 6% were refused | 6.54 | 11.45 | 2.3 |

## The customer's load

| Phase | Half | 90% | Last | Last, worst slot | Proving | Computing | Disk | Waiting | Mbit/s | Busiest threads |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Proposal received | 20 | 29 | 39 | 159 | 3% | 63% | 12% | 22% | 7 | intake log, batches |
| Block validated | 40 | 78 | 106 | 365 | 38% | 62% | 0% | 0% | 11 | signing, batches |
| Voted | 64 | 115 | 149 | 378 | 80% | 20% | 0% | 0% | 9 | prover, signing |
| Justified | 1,373 | 1,460 | 1,518 | 1,918 | 73% | 21% | 2% | 5% | 27 | prover |
| Confirm vote | 1,383 | 1,477 | 1,567 | 1,985 | 19% | 72% | 2% | 8% | 219 | verifier |
| Finalized | 1,640 | 1,733 | 1,884 | 2,421 | 15% | 59% | 6% | 20% | 38 | verifier |

- **Nodes are busy, not waiting.** 78% of the time to finality lies between the vote and the
  certificate, and the prover runs for 73% of that. Most of the rest verifies confirm leaves.
- **The tail is 151 ms, and it is slower machines.** Three machines were last in 96% of the slots, one
  of them in 45%. They verify the same batches as the others, but those threads were runnable for 22 to
  36% of the time, against a median of 15%. On the slowest, the profiler itself got through only 83% of
  its samples. The busiest entry node was not among them.
- A burst of 9,000 tx/s adds 53 ms to validation, and 65 ms to finality.

## The hard cases

| Half / 90% / last, ms | Single wallets, a third killed | 50,000, then 100,000 tx/s |
|---|--:|--:|
| Proposal received | 24 / 38 / 52 | 209 / 228 / 235 |
| Block validated | 42 / 86 / 144 | 360 / 585 / 715 |
| Voted | 88 / 160 / 240 | 428 / 591 / 807 |
| Justified | 1,496 / 1,636 / 1,688 | 2,518 / 2,699 / 2,753 |
| Confirm vote | 1,540 / 1,680 / 1,736 | 2,584 / 2,704 / 2,761 |
| Finalized | 1,974 / 2,070 / 2,188 | 3,148 / 3,222 / 3,415 |
| Last node of the worst slot | 3,674 | 4,218 |
| Proving / computing / disk / waiting until justified | 64 / 25 / 3 / 8% | 57 / 40 / 1 / 3% |

**The crash: the time goes to the clients.** Every block was final within its slot. But the three
generators stalled for 22 s, and 480,235 attempts got no answer, so 14,740 of 394,707 payments were
never acknowledged. Retries kept that state up after the nodes had returned.
[Client failover](client-failover.md) has the causes and the repair.

**The high rate: the time goes to payments' CPU.** The threads that verify submissions and batches
were runnable for 63 to 66% of the aggregation, and the longest proving job took 2,237 ms of wall time.
The generators made 30.6 million attempts that were refused as `overloaded`, five for each payment.
The nodes used 1.9 of their four cores; the tunnels and the profiler compete for them too, so this
understates four free cores.

## What follows

1. At the customer's load, the p99 is within 15% of the limit, and 69% of it is the slot. Only the
   prover's cost or the slot could change it much, and neither is ours to lower.
2. The gaps are in the hard cases, in this order: clients after a crash, the CPU time of a payment
   and of a refusal, and large networks.

## The customer's load after the leases, the digests and the new history

Three alternating runs of each commit on one machine of 32 cores, with no payment refused or expired.

| Part of `customer` | The host | Commit | p99 of each run, s | Cores of a node |
|---|---|---|---|---|
| The first 80 s | contended | 13fbefa | 6.09, 5.55, 6.00 | |
| | | 353a9c9 | 6.01, 5.72, 5.55 | |
| The first 100 s | quiet, without IFMA | f5cdae3 | 5.62, 5.55, 5.48 | 0.94, 0.93, 0.89 |
| | | 353a9c9 | 5.56, 5.53, 5.52 | 0.90, 0.90, 0.91 |

The first series measured the host. In the second, the newer commit's median lies inside the older one's range, at about 3% more CPU time.
