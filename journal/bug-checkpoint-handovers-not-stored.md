# A verified backup was unusable without `checkpoint_file`

**Found by** the operator review (a model): `restore` reported 6 defects once the file was lost.

**Cause.** The handovers of a trusted checkpoint stayed in memory, so neither the directory nor its backups could verify later proofs.

**Fix.** A start saves every known handover that has no intact file, after it has compared all of them with the finalized chain.

**Cost.** Removing `checkpoint_file` no longer makes a node forget its handovers; `slotfin reject-handover` does.

**Tests.** `stored_epochs::stores_the_handovers_of_a_trusted_checkpoint` in `slotfin-chain`.
