# Address records under faults, and a trial of the manual

A tester (a model) followed the manual on 4 to 8 real processes with slots of 4 s, at 100 payments a second from uneven senders, and then
read the code. After each run, the remaining nodes were asked for the status of every acknowledged payment. All were finalized.

## Two bugs

**A pair that had both moved healed after up to a minute.** A firewall kept two moved nodes apart for 70 s, and the quorum needed them.
Neither host had proved its identity, so both dialers had backed off to 60 s. Their session began 55 and 54 s after the heal, and the chain
stayed halted until then. With one earlier session on the new hosts, it began after 0.6 and 0.3 s.

| Option | Verdict |
|---|---|
| A limit of 10 s for all | Over 4 slots of 2 s, and it doubles the attempts that one member can direct at a victim. |
| **A limit of 2 s while the node lacks sessions with a quorum** | Chosen: a session after 1.1 s, and finality after 4.9 s. Under a third of stake cannot cause that state. |

A pair whose nodes each reached a quorum still waited up to 60 s, which protected nobody: a changed record already bought a round every 10 s.
What matters to a victim is the rate of all members together. So the back-off became one interval, of 10 ms for each member and at least 2 s, and a
changed record takes the next round early instead of adding one. At 1,000 nodes that is the earlier worst case of 100 rounds a second, and smaller networks
stay within it. After 72 s in which two moved nodes of four could not reach each other, their session began after 0.7 s instead of 54 s (one run each).

**A record that was signed with a wrong clock was never replaced.** A node started with its clock 30 s ahead, and then moved to a correct
clock. Its peers took the new record from the signer. A node without `advertise` had no session with it, asked for a higher sequence, and
got none, also long after the 30 s: a process signed only once. The pair stayed apart for the 75 s of the run, while `/health` was 200 on all nodes.
A start with a clock that is behind has the same effect.

| Option | Verdict |
|---|---|
| Sign again at intervals | Every node broadcasts for ever, and the repair still takes as long as the clock's error. |
| Save the last sequence | A node may move without its `data_dir`. |
| Accept a lower sequence from third parties | Any member could replay old records. |
| **A peer returns the preferred record to its signer, which signs a higher sequence** | Chosen: all sessions after 1.3 s. It sends nothing while clocks are right, and needs no new message. |

A first version queued the returned record once on the connection, where a replaced connection would have lost it. It now stays with the peer.

## What held

| Trial, one run each | Result |
|---|---|
| Six nodes from one seed; three move in turn, one of them without its data; three move at once; one is restored and moved | All sessions within 2.4 s |
| Two nodes join, from a copied configuration whose seed has moved | They stay cut off until the seed is corrected, which the runbook now says. |
| `/health/stop` beside one and two paused nodes of six | 200 and 503, each after one slot. Of three concurrent requests, two got 200, as documented. |
| Rolling upgrade from 23796ab to 76f0ceab, a rollback of two nodes, activation of version 6 | Each node was healthy within 7 s. The old binary refuses `advertise`, which the runbook now says. |
| Rotation of the only seed with `next_key_command`; rotation of a lost key to a new host | All sessions within 2.4 s |
| `export-balances` on four nodes, and a new genesis from it | The sorted balances equal those computed from the finalized payments. |

**Promises to defer a change are not saved.** Six runs replaced all four nodes, with blocks of 300 payments. Five had a backlog of about 1,040
payments that were acknowledged during the deferral, mostly 2 to 7 slots from their expiry. As the joining nodes returned, none, two or all
holders were killed and restarted, or three in turn. In two runs one holder was then killed for good, and the others stopped at `may_stop`. After a restart
of all, the terminal block did precede acknowledged payments, up to 150 of them. The holders handed them over, and none expired.
