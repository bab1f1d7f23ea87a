# Importing blocks and forks

## Problem

`BlockBuilt`, `BlockImported`, `LockSaved` and `Finalized` are all on the path to finality. After a
partition of 1,000 slots, a node must also import a fork of 1,000 blocks within a slot. And a
proposer that equivocates must neither fill memory nor keep a justified block out.

## Decisions

**Work happens in `poll_output`.** If `handle_input` did all the work, an event would wait for the
state root and the pool cleanup that follow it. The core instead does one step for each poll, most
urgent first, so the driver has sent the event before the next step starts.

The driver at first polled until the core was idle. A CPU-starved node at 50,000 tx/s then failed to
build two blocks whose parent was no longer held, probably because the commands had waited behind a
run of imports. The driver now takes commands and job results between two polls.

**Headers first.** Fetching one parent at a time costs 1,000 round trips for that fork. A fetch asks
for 16 headers, then for 2,048, and an empty block is rebuilt from its header. R15 makes all but
three blocks of an honest fork empty. The `recovery` benchmark imports 1,000 empty blocks at
2 million wallets in 115 and 127 ms (two runs; indicative, at a load average over 160).

**Eviction instead of refusal.** Refusing new forks at the cap would let whoever fills it first
exclude everybody else. Every valid block is imported, and the oldest leaf of the proposer with the
most leaves is evicted, so an equivocator displaces its own blocks.

## What went wrong: writing the fork

We assumed that old empty blocks, which are written only when a lock needs them, cost one fsync
together. They cost two each: the benchmark took 5.1 and 4.1 s to write and finalize the fork, more
than a slot. The simulator did not show it, because the job's modelled duration was a constant.

A script that wrote 1,000 files of 300 bytes on the same busy disk, once each:

| Method | Time |
|---|--:|
| Write, fsync and sync the directory for each file | 3.4 s |
| Write all, fsync each, sync the directory once | 1.8 s |
| The same, with the fsyncs on 16 threads | 0.8 s |

Storage now uses the second method, in groups of 64 files, and the modelled duration grows with the
number of blocks. The benchmark has not been repeated since. With that model (0.5 ms a block, less
than this disk took), four simulated nodes finalize 1.13 slots after a partition of 1,000 slots heals.

Threads would gain more, but storage starts none, so that the
simulator can run it. Only the side that changes forks pays this, once. One record for a whole run
of empty blocks would remove it, at the cost of a second block format.
