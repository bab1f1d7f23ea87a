# `accept-checkpoint` accepted a checkpoint whose state nobody could rebuild

**Found by** the second operator review (a model). The only backup had a damaged block above its snapshot. The command exited with 0, and the network stayed halted with no applicable runbook step.

**Cause.** The command checked only the commit record.

**Fix.** It refuses unless an intact snapshot, or genesis, and readable blocks lead to the tip, and names the block. The manual has the steps that continue from a lower block, which that review ran. They stay manual, because they delete finalized blocks.

**Cost.** The command reads a snapshot and the blocks above it.

**Test.** `data_loss::no_checkpoint_is_accepted_whose_state_a_lost_block_prevents_rebuilding` in `slotfin-storage`.
