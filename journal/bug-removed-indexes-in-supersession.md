# Removed nodes counted in the proof of a supersession

**Found by.** The review of epochs (a model), on real processes.

**How it showed.** After a removal, a superseded process with one peer never exited.

**Cause.** Removed indexes counted as peers and as reporters.

**Fix.** Only nodes with stake count.

**Test.** `removed_nodes_count_neither_as_peers_nor_as_reporters`.
