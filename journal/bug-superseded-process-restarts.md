# A superseded process returned without a flag

**Found by** a tester of operations (a model). A StatefulSet restarts a process after every exit code. The process that had
exited with 3 came back with a later start time, displaced its replacement, and reported an intact disk, although it lacked
all locks and watermarks of that replacement.

**Cause.** Exit code 3 recorded nothing. Only the systemd unit knew what it meant.

**Fix.** The process creates the empty file `superseded` before it exits. A start that finds it exits with 3 before it
connects, and `accept-checkpoint` refuses. The marker also counts as a detected loss, so `verify-data` shows `replaced` and
an export of watermarks is raised to the current slot. `mark-restored` sets the flag and then removes the marker.

Setting only the `data_loss` flag would have been safe for votes, but the two processes would displace each other for ever.
The running replica can also clear that flag at the same moment.

**Limit.** A process that is killed before it learns of its replacement leaves no marker.

**Test.** `membership::a_clone_at_a_new_address_with_an_empty_disk_replaces_the_original`.
