# A flooding member delays honest payments

**Found by** `scenarios/byzantine-flood.toml` on real nodes of two cores: p99 8.6 s, 2 payments refused, and the slowest after 58 s.

**Cause.** Not traced. Verifying the flood's signatures probably takes the cores from honest batches.

**Open, and not reproduced.** The simulated scenario has a p99 of 6.9 s, at most 7.1 s, and no refusal. The real one needs 32 cores, and was not run again after [grants](bug-concurrent-acknowledgements-exceed-blocks.md).

**Test.** None shows it. `floods.rs` in the pool covers a flood's use of memory and block space.
