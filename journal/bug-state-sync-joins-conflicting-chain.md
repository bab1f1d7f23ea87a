# An intact node joined a conflicting chain by a state difference

**Found by** the consensus and operator reviews (models). Three of four nodes accepted an older checkpoint and pruned the fork point. The intact node returned, voted on their chain, and served a reversed payment as `finalized` beside a balance without it.

**Cause.** A state was verified against its target's headers, but nothing linked those to the node's own tip. The only check was at the bottom of the backfill, which pruning makes unreachable. An unreadable header counted as agreement.

**Fix.** A state is installed only once headers link its target to the durable tip. They are hashed and dropped, and the proof carries over to later targets. Pruning keeps the headers in `headers/`, which raises the data format to 3. A proof of a later round for a lower block conflicts unless the stored header is that block.

**Defects of the first attempt.** A liar that sent true headers one at a time made every longer answer outdated, and slowed a rejoin from 1.3 to 1,728 s; an overtaken run now still counts. A sync that moved to its successor kept the old target's state download and deadlocked; it now drops it.

**Rejected by reasoning, not built.** Keeping the headers in the sync's own chain takes 1.2 GB for a year, and is lost with each target. Joining unlinked and hiding the old blocks still votes on the other chain.

**Cost.** 128 bytes for each block, about 1 GB a year, and one fsync for each pruning step. A peer has no headers for blocks that an older release pruned. A returning node may then [have to wait](bug-headers-lost-with-replaced-disks.md).

**Tests.** `ancestry::stops_on_*`, `ancestry::waits_for_a_peer_that_has_the_headers_above_its_tip`, `sync_delays::*` and `random_faults::converges_after_random_faults_while_all_nodes_prune` in `slotfin-chain`. The `pruned_directory` suite opens a pruned directory and a backup of format 2.
