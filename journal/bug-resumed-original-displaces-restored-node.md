# A hung original that resumed ended its restored replacement

**Found by** a tester (a model), on four real processes. A node hung, and was restored elsewhere. Two of its three peers restarted, and then the original
resumed. The replacement exited with code 3. In release 0.2.0 the original exits.

**Cause.** A process on a restored directory [reports a start time before every real one](bug-restore-test-replaces-node.md), and kept it for its whole life.
Only the peers' memory of the original protected it, and a restart erases that.

| Option | Verdict |
|---|---|
| Peers refuse a process that is older, by its uptime, than a connected restored one | A test copy that reaches a restarted peer first would keep the live node out. Peers of 0.2.0 lack the rule. |
| The same, once the restored process has run for 30 s | A copy runs for any time while too few peers are up to end it. |
| Report a real start time once ready, and reconnect | All sessions would end just when the node tells its operator that it is ready. |
| **Report a real start time once ready, by one further handshake with each peer** | Chosen. A copy beside a connected live node never becomes ready. |

**Fix.** When its flag is cleared, the process takes that moment as its start time. It dials each connected peer once, with a data connection of no session.
A peer of any release records the new start time, discards the connection and keeps the session. A peer that it cannot dial learns the time at the next handshake.

**Cost.** One handshake with each peer after a restore; no change of format or protocol. An original that resumes before its replacement is ready still wins at
peers that have restarted, and then runs on as the node.

**Test.** `an_original_that_resumes_does_not_displace_its_restored_replacement` on processes, and `a_peer_learns_a_replaced_start_time_without_losing_its_session`.
