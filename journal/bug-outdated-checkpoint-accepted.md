# `accept-checkpoint` took an outdated checkpoint beside a peer that had finalized more

**Found by** the operator review (a model).

**Cause.** Only `genesis` made the command ask its peers.

**Fix.** It asks them for every checkpoint.

**Cost.** The command takes up to 20 s longer for each 512 peers that do not answer.

**Tests.** `recovery::an_outdated_checkpoint_is_refused_beside_a_running_peer` in the `node_process` suite.
