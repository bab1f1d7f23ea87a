# The protocol family, and why 3SF-mini cannot keep the promises

## Problem

The customer asks for slot-based fork choice with checkpoint finality, a lag of at most 3 slots while a third of stake fails, finality within 4 slots of a heal, and a finalized chain that only grows.

## What we read

- The abstract and forum post of D'Amato and Zanolini, "A Simple Single Slot Finality Protocol For Ethereum" (2023). Gasper needs 64 to 95 slots to finalize. Their protocol finalizes a block in its own slot.
- The summary post of D'Amato, Saltini, Tran and Zanolini, "3-Slot-Finality". Single-slot finality takes three voting phases in a slot. 3SF keeps one and finalizes in three slots, because a voting phase is the expensive part of a slot.
- ethlambda's description of 3SF-mini, the variant that the lean consensus clients run.
- Reports of how those clients failed, listed in [field-reports.md](field-reports.md).

## Options

The latencies are arithmetic: up to 3.96 s of waiting for a block at p99, plus the time from proposal to finality.

| Option | Voting phases in a slot | p99 | Why not |
|---|--:|--:|---|
| Gasper | 1 | over 256 s | Far beyond the lag promise. |
| 3SF-mini | 1 | 16 s | See below. |
| One round; certificates count at once | 1 | 9.1 s | Kept as the fallback. |
| **Vote and confirm; certificates count at once** | 2 | 5.6 s | Chosen. |
| Single-slot finality with three phases | 3 | 6.1 s or more | The extra phase serves a chain that stays available without a quorum. Merchants act only on finality. |

## Where 3SF-mini breaks each promise

- **Lag.** Votes count only when a later block carries them, so the healthy lag is already about 3. One missed proposal exceeds it, and with a third of stake down every third proposal is missed.
- **Recovery.** A slot can be justified only if its distance from the finalized slot is at most 5, a square, or `n(n+1)`. Finality needs two consecutive such slots. After a 15-slot outage these are 16 and 20, so the earliest finality is 5 slots after the heal. After 1,000 slots they are 1,024 and 1,056.
- **The finalized chain only grows.** The finalized checkpoint is part of the head's state, so it follows the head, and surround votes are not forbidden.

## Decision

Every slot is a checkpoint, with or without a block. Finality is a self-contained certificate that a node fsyncs before it reports it. The confirm round is Casper's successor checkpoint, moved into the same slot. The next slot's vote is a successor too, so the confirm round can be shed under overload at the price of one slot.

We give up dynamic availability: without a connected quorum a node neither votes nor proposes. That also keeps memory and work flat during an outage of any length.

## The departures as built

3SF-mini, the reference design of this family, needs three slots for finality. slotfin keeps its parts and goes beyond it in six ways.

1. A certificate counts as soon as it exists. No block has to carry it.
2. **Early starts.** An interval is a deadline, not a start signal. `protocol.aggregation.pacing = "interval"` gives the literal schedule.
3. **The confirm round.** Each slot has a second checkpoint, the successor of the first, so a block is finalized inside its own slot. When that round is late or off (`protocol.confirm_round = false`), the next slot's vote finalizes the block.
4. Proving is planned over all live provers, and a late tree position forwards its inputs unmerged.
5. Every duty has a ranked list of candidates, and a dead candidate is skipped at once.
6. A [pre-vote](../docs/protocol.md#the-pre-vote) keeps a late or cut-off proposer from splitting the vote.
