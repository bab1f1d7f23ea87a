# SIGHUP killed a node that was restarting itself for a new index

**Found by** the operator test (a model), with a signal every 2 ms, and once with an ordinary reload.

**Cause.** `exec` resets all handlers, and the default action of SIGHUP, SIGUSR1 and SIGUSR2 ends the process.

**Fix.** The node blocks its five signals before `exec`, and unblocks them once the handlers are installed.

**Cost.** A dependency on `nix`.

**Test.** `membership::tests::a_reload_during_the_restart_does_not_end_the_program` in `slotfin-node`.
