# After one failed read in the replay, a sole member was never ready

**Found by** a tester (a model), with one injected `EIO`. It reported `history_unavailable` until a restart.

**Cause.** The replay read each height once. Only a new block made the store read a missing one again, and none came without a state.

**Fix.** The rule of [failed reads](failed-reads.md), which also has the cost. The core repeats failed reads in each slot, and a sole member whose replay fails exits.

**Test.** `read_faults::start`: without a peer, a started node must reach its tip or stop.
