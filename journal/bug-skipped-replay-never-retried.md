# An intact node waited for peers instead of replaying its own blocks

**Found by** the epochs and storage reviews (models): a sole remaining member that had lost its snapshots, and a node whose `snapshot_interval_blocks` was lowered.

**Cause.** A replay of over three snapshot intervals was left to state sync, which never reads local blocks. The exception for a single node counted removed indexes.

**Fix.** While the state is below the tip, the core replays stored blocks beside the sync, and whichever reaches a height first advances the state. That needs no detection of a stall. The exception counts members.

**Cost.** Some blocks are executed in vain when a state difference arrives.

**Tests.** `restart::replays_a_long_chain_from_its_own_disk_if_no_peer_answers` in `slotfin-chain`.
