# A test of a restore ended the live node

**Found by** a review (a model), and shown by a tester (a model) on real processes. A restored copy with other ports and `peers = []` dialed the
saved addresses, and the live node exited with code 3, also at its next start.

**Cause.** Peers prefer the process with the later start time, and the runbook advised a restore from time to time.

| Option | Verdict |
|---|---|
| A restored directory with an empty `network.peers` dials nobody | A real restore at a new address finds no peer, and a test with the usual configuration still ends the node. |
| Peers report whether they have a session with the node | It needs a new message, which older peers lack. |
| **A process on a restored directory reports a start time before every real one** | Chosen, at first [as 0](bug-restore-test-replaces-restored-node.md). Peers of any release treat it as a [restart with a clock that was set back](boot-id-guard.md). |

**Fix.** Peers defer such a process while the node's last one has a session, and refuse it after 15 s, so the copy exits with code 3. Once the last
process is gone they accept it, so a real restore finds its peers as before. [Updates read old blocks](bug-update-ignores-damaged-blocks.md), so
the runbook no longer asks for trial restores, and says to start no node on one.

**Cost.** After the loss of a machine, a restored node can wait up to 15 s for the old sessions to end. It no longer displaces a running original,
which the runbook says to stop first. At first [a hung original displaced its replacement](bug-resumed-original-displaces-restored-node.md)
when it resumed. A copy still takes over at peers to which the live node is not connected.

**Test.** `a_restored_copy_at_a_new_address_replaces_its_node_only_once_that_has_stopped`.
