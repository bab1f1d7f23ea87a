# A wrong accounts file did not stop a node that had a snapshot

**Found by** the operator review (a model).

**Cause.** The file was read only to build the genesis state, so the error appeared after the next disk loss.

**Fix.** Each start compares its hash with `accounts_hash`.

**Cost.** A start reads the file: 80 MB for 2 million wallets. At 100 million that took up to 12 s, so an unchanged file is [now hashed in the background](national-load.md#the-restart).

**Test.** `foreign_files::a_wrong_accounts_file_is_refused_beside_a_snapshot`.
