# Two rollbacks set no `data_loss` flag

**Found by** the storage, operator and epoch reviews (models). After any set change, a member ran on an observer's older directory. And a node ran on `lock` and `watermarks` files that had been truncated to nothing.

**Cause.** The owner is an index, which observers and joining nodes lack, and an observer may legally become a member. An empty file was also what a buffer looked like before its first save.

**Fix.** `node-record` holds the identities of the last process. Other keys on a directory without an index set the flag, as does a member that takes over an observer's directory whose identities are not recorded. Refusing was rejected: copying an observer's directory is a reasonable way to seed a new node. Each tracked buffer starts with an empty record, so a length of zero is always a loss; `node-record` says so only once those records are durable, so a kill during the upgrade sets no flag.

**A first version was wrong.** It compared the keys whenever the owner changed, so a running observer that a handover made a member got the flag while ready, and nothing cleared it. The test of this fix (a model) found that. The keys are now judged once, at the start.

**Cost.** `node-record` has two more fields in format version 3. The older record is still read.

**Tests.** `data_loss::a_node_that_adopts_the_directory_of_an_observer_has_lost_data` and `data_loss::a_detected_loss_sets_the_flag_until_the_finalized_block_is_accepted` in `slotfin-storage`; `foreign_files::other_keys_on_the_directory_of_an_observer_set_the_flag` on processes.
