# A refused start locked out the previous release

**Found by** a tester of upgrades (a model). A new binary that refused to start, here for an absent `accounts_file`, had
already renamed the format marker. The old binary then refused the directory, so a failed upgrade had no way back.

**Cause.** The [earlier fix](bug-refused-start-changes-directory.md) moved only the owner check before the first write. Six
other checks still came after it: descriptors, the `[network]` table, the fault file, both ports, the audit log and the
accounts file. The last was read only while the chain loaded.

**Options.**

| Option | Verdict |
|---|---|
| Rename the marker back after a failure | A kill in between leaves it raised, and the node record has been rewritten by then. |
| Raise it at the first write that an old release would misread | Exact, but every writer must know which release reads what. |
| All checks first, then the first write | Chosen. The order is visible in one function. |

**Cost.** A start without a snapshot reads `accounts_file` twice, once for its hash. A one-shot pipe therefore no longer
works as that file. `reject-handover` got the same order.

**Not covered.** A failure while the chain loads, such as a disk error, comes after the marker. So does the refusal of
`accept-checkpoint` for a state that cannot be rebuilt, which needs the opened chain.

**Test.** `refusals::a_refused_start_leaves_a_directory_of_an_earlier_format_unchanged`, over seven refusals.
