# A node that had left and joined again could not restore its older backup

**Found by** the review of open leads (a model), with a current `checkpoint_file`.

**Cause.** The offline commands took only the highest index of the keys for the directory's owner, while the node accepts any.

**Fix.** They accept every index that the keys have had.

**Cost.** None.

**Tests.** `recovery::a_node_that_has_joined_again_restores_a_backup_of_its_earlier_index` in the `node_process` suite.
