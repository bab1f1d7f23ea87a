# A corrupt or deleted handover made the replay compute a wrong state

**Found by** the storage and operator reviews and the review of open leads (models). The node exited with 1, and at every start if it had written that state as a snapshot.

**Cause.** A state does not show that its block is terminal, so the replay executed the child in the old epoch.

**Fix.** A start rebuilds the handover from the terminal block and its proof, which it finds by a binary search over the epochs of the stored proofs. Without them, it replays nothing until a peer has served the handover. It removes a snapshot whose epoch is below that of its height.

**Rejected by reasoning, not built.** A flag in the ledger for a terminal tip: a snapshot at that height does not have it. Only waiting for peers: a sole member has none.

**Cost.** A start reads the tip's block once more.

**Tests.** `stored_epochs::rebuilds_a_lost_handover_from_its_terminal_block_without_peers` and `stored_epochs::executes_no_block_of_an_epoch_whose_handover_is_lost` in `slotfin-chain`.
