# Wiped joining nodes with slow clocks forked the chain

**Found by** the review of the design of leases (a model), in the simulator, at commit 353a9c9. No node lies, and every disk loss sets the flag.

**Symptom.** Three of four founders are killed after they have confirmed the terminal block, and before they see its finality. Twelve joining nodes finalize in the new epoch. Eleven of them are then wiped, and return beside the three founders with clocks that are 40 s behind. They finalize other blocks at the same heights. The kill must fall into a short window: of 17.1, 17.3, 17.4, 17.5 and 17.7 s, only 17.4 forks. `scenarios/halts/joiners-ready-in-old-epoch.toml` is a smaller form with a [wider window](simulated-forks.md).

**Cause.** A process that has been `ready` skips its recovery in later epochs, because it is taken to have started before them. But `ready` asked only for a checkpoint after the slot in which the process started *by its own clock*, and a node without validators did not recover at all. The wiped nodes synced an old checkpoint from the founders, found it current, became `ready` and cleared their flags. They entered the new epoch as intact nodes with no lock.

**Fix.** Every process recovers, with or without validators, and becomes `ready` only with a finalized checkpoint at or above the lock with which it recovered. No clock enters that. A process that starts after the terminal block is final regains that block's lock from any intact quorum. From that slot on, the old set finalizes only the terminal block, which makes no process `ready`. So the process recovers again in the new epoch, with its flag, and the scenario halts.

The first version asked for a checkpoint strictly above the lock. That delayed a restarted node by a slot when its lock was of the current slot, and the argument does not need it: the checkpoint of the terminal block's slot is that block.

**Model.** In the handover model a restarted process now has any clock. Without the rule it signs a surround vote within 3 slots.

**What remains.** For some kill times, the eleven wiped nodes had finalized a block by themselves. It is then lost with all its copies, which no rule prevents. The chain halts, and serves nothing that contradicts it.

**Tests.** `forks::wiped_joiners_with_slow_clocks_do_not_become_ready_in_the_old_epoch` in `slotfin-simulator`.
