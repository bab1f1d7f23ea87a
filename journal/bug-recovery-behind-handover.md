# A disaster recovery never ended if a node knew a handover newer than the backups

**Found by** the operator review (a model). `accept-checkpoint` exited with 0 on all nodes, and all stayed `recovering`.

**Cause.** A node waits for the terminal block of its latest handover, and the command ignored handovers above the tip.

**Fix.** The command refuses and names the block. `slotfin reject-handover` makes a node ignore it. A rejection keeps `data_loss`, so by itself it cannot fork the chain.

**Failed attempt.** Discarding the handover inside `accept-checkpoint`: in the later epoch, unequal backups do not converge (heights 3, 3, 4 and 5), so there is no common checkpoint to accept.

**Found by a tester of the fix (a model).** A rejection was silent and permanent, so the network stayed halted when intact nodes with half of the stake returned before any acceptance. A node now logs the file's name, and withdraws a rejection that does not conflict with its chain once over a third of stake announces a later epoch. At least one of those nodes is honest, and no quorum exists without them. The test is `stored_epochs::a_rejection_ends_once_over_a_third_of_stake_is_in_the_later_epoch` in `slotfin-chain`.

**Found by a second tester (a model).** The command named the first handover above its own tip, although a running peer had that block. Rejecting it made three nodes ignore the only surviving history. The command now asks the peers for each terminal height. The test is `recovery::a_terminal_block_that_a_running_peer_has_is_not_named_for_rejection`.

**Cost.** One more step for every operator, and the keys of the earlier set must still exist.

**Tests.** `recovery::a_recovery_from_before_a_known_handover_needs_its_rejection` in the `node_process` suite.
