# A joined node outlived its killed launcher

**Found by** the developers (models): each run of the `separate_hosts` tests left one node running.

**Cause.** The parent-death signal belongs to a thread. A joining node calls `exec` from another thread than the main one, and so lost it.

**Fix.** That thread takes over the main thread's signal before `exec`.

**Cost.** None.

**Test.** `membership::tests::a_reload_during_the_restart_does_not_end_the_program` in `slotfin-node`.
