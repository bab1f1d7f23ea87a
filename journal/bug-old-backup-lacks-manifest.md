# Limit: a file that is missing from a backup of commit 6266c6c goes unnoticed

**Found by** the backup tests (a model): a removed snapshot or intake segment, or an emptied `lock.0` or `watermarks.0`.

**Cause.** Such a backup has no manifest.

**No fix exists.** The damaged backup equals, byte for byte, an intact one of a node that had no snapshot, no pending batch, or had not yet signed. A pruned backup without any snapshot [is refused](bug-verification-passes-unusable-directory.md). The blocks are still verified against the commit record, and the `data_loss` flag keeps the restored node from relying on its lock and watermarks.

**Test.** `backup::a_backup_of_format_version_1_without_its_snapshot_keeps_every_block_and_the_flag` in `slotfin-storage`.
