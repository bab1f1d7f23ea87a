# A backup whose update was killed after its commit could not be read from read-only storage

**Found by** a tester (a model), in 1 of 60 random kills: `restore` and `export-balances` failed with "Read-only file system".

**Cause.** Every command completed a committed update by renaming its files. By reading, the commands also loaded the handovers before that, so
the first restore across a new epoch would have failed, and `archive export` read the half-moved files.

**Fix.** `view_committed_update` shows the backup as it will be: the update's files, then those that its manifest lists. The commands that only
read get their source from one function, which applies that view and refuses writes. Only an update or a node completes the renames.

**Cost.** None.

**Test.** `an_interrupted_update_leaves_the_earlier_backup_or_the_new_one` now restores from a disk that fails at any write.
