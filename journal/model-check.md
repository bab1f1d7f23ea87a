# Model-checking R1 to R7 with their messages

## Problem

The starting design had been checked with recovery as one atomic step and R6 by its effect. The part most likely to be wrong, which statuses count and when, was outside that model.

## What failed

1. **Every message in flight.** Each answer between each pair of nodes was a message that could be delayed. With 2 wipes, breadth-first search had not found even the known violation of plain reports after 40 s.
2. **Full vote histories.** Each node kept all its votes, and could vote for any slot at any time. With 4 slots and one Byzantine node the search exceeded 30 GB.

## What worked

The argument is split in two models, which both run the production `SigningGuard`; the first also runs `Witness` and `Recovery`.

- *Lock transfer* has the messages. One signer and one lock round are enough, because exchanges only read the peers' locks. Delaying an answer to a recovering node only delays its recovery, so those answers need no in-flight state.
- *Voting* assumes the result of the first. A vote depends only on votes with lower target rounds, so executions are explored in round order and past rounds shrink to their certificates. That took the bound from under 4 slots to 6.

| Model | States | Result |
|---|--:|---|
| Messages, 3 wipes | 37,146,993 | no surround vote |
| Messages, stakes 1, 1, 2, 3, one liar, 2 wipes | 12,673 | no surround vote |
| Voting, 6 slots, 1 Byzantine node | 6,090,640 | no conflicting finality |
| Voting, 3 slots, 3 wipes | 6,257,722 | no conflicting finality |

Voting with 4 slots and 3 wipes did not finish in 5 minutes on 6 cores, and was stopped.

| Ablation | Counterexample |
|---|---|
| No R6; plain reports; no boot ids | surround vote |
| R7 without lock transfer; statuses not bound to a nonce | surround vote |
| Any of those five, as a forgotten lock in the voting model | conflicting finality |
| No source monotonicity; R4 accepts `2s+4`; R7 does not raise the watermarks | conflicting finality |

We expected plain reports to need three wipes for a surround vote. Two are enough: one reporter, then the signer.

## Limits

Four nodes were too few: R7 as checked here [forks on seven](recovery-rule.md).

The lock-transfer model has one challenge for each boot of the signer; the code keeps up to 8, which are independent. Clocks appear only through R9's effect. Liveness is the simulator's job.
