# `accept-checkpoint` reversed payments that the node's own archive held

**Found by** a tester (a model), who tried to refute [the limits of restores](limits-of-restores.md). The command asked only running peers. It accepted an old backup, and even `genesis`, although an entry of `chain.archive_urls` had higher blocks.

**Fix.** It reads the index of each archive, and refuses a checkpoint below one. An unreadable archive gives a warning, and counts like a peer that is down.

**Cost.** A node cannot continue from an archive's blocks. If no node or backup has them, the operator must remove that archive from the configuration, and keeps it as the record of the reversed payments. The index is not verified, so a wrong one causes a refusal, with the same remedy.

**Test.** `recovery::an_outdated_checkpoint_is_refused_beside_an_archive`, seen failing.
