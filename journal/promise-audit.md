# Where the manual promised less than the customer asked

The review of the promises (a model) compared the manual of commit 51dd9d3 with the customer's requirements. It listed 17 weakenings and 14 contradictions. "Known issue" means a row of the README with an expected-failure test. Another review (a model) checked these results by reading, except contradiction 10.

## Weakenings

| | The manual said | Result |
|--:|---|---|
| 1 | Lying and recovering stake must be below a third; an unmarked restore is undetectable. | Safety is within the requirements, whose third neither lies nor loses disks. Their lag limit also applies beside a lying third; see 8. Two quorums may share only a third, so no protocol is safe with a lying third. The [restore](bug-undetected-restore.md) and a [replaced process](bug-replaced-process-counts-as-intact.md) are known issues. |
| 2 | `accept-checkpoint` can reverse payments or start a second chain; retired keys can forge history. | The command now refuses beside a [better informed](bug-outdated-checkpoint-accepted.md) or [silent](bug-checkpoint-accepted-beside-silent-peer.md) peer. Blocks that no disk holds cannot be kept. [Retired keys](bug-retired-keys-forge-history.md) are a known issue. |
| 3 | The height may fall after a disk loss; history that all nodes prune is lost. | Within the requirements, which cover restarts. Such a node answers 503 until it has caught up, and pruning is off by default. |
| 4 | A submission may end undecided; a pruned payment has no status; `expired` looks like a mistyped id. | Within the requirements: a 504 is no acknowledgement. It is unavoidable once a batch has left the node. An id that is in no block has not moved money, whoever made it up. A [deferred change](bug-deferred-change-blocks-acknowledgements.md) and [loss](bug-loss-leaves-submissions-undecided.md) cause many more 504s, which are known issues. |
| 5 | Acknowledgements are probabilistic above 32 nodes. | [Exact up to 128 nodes](bug-payment-loses-all-holders.md); a known issue above. |
| 6 | The lag can exceed 3 on slow uplinks, and with half a core. | Slow uplinks are [known issues](bug-remaining-lag-failures.md). A node still needs one core. |
| 7 | No lag limit for 4 slots after an outage, for a returning node, or beyond 200 ms, 5% loss and 1 s of skew. | Within the requirements, which give 4 slots for recovery and need a connected quorum. Some bound on delay must define "connected". |
| 8 | The lag limit is probabilistic against timed messages; a quorum's clock step halts the chain. | Known issues: false pre-votes, [evaded demotions](bug-liars-delay-aggregation.md), [suppressed votes](bug-counted-proofs-suppress-collected-votes.md) and the [clock step](bug-clock-step-halts-chain.md). |
| 9 | An unfinalized terminal block can exceed the lag. | [Fixed](bug-stale-terminal-block.md) unless that block is locked. The fix made a burst at a handover on slow uplinks a known issue. |
| 10 | Some random seeds violate liveness. | Fewer do; the rest are [known issues](bug-remaining-lag-failures.md). |
| 11 | 1,000 nodes stall after a cut; very large sets need longer slots. | The stall has a row in the README. Longer slots are needed only beyond the required 4,096 validators. |
| 12 | A restarted node has 10 slots; with at most a third intact, recovery needs operators. | Within the requirements, which bound the network's finality with two thirds connected. Continuing without operators could reverse payments. The [restart wait](bug-restart-wait.md) is a known issue. |
| 13 | After a disk loss, no double signature only if clocks do not step back; the guard against two processes is best effort. | Fixed for [clocks](bug-fast-clock-signs-twice.md) below a quorum, and for [two processes](bug-cut-off-copy-signs-twice.md) below a third of stake, except [after a handover](bug-expired-leases-shorten-wait.md) and [beside wiped nodes](bug-replaced-process-counts-as-intact.md); the rest are known issues. Watermarks, not the audit log, guard signatures. |
| 14 | Valid payments may be refused for state limits and allowances. | The requirements do not promise to admit every payment, and without fees only limits bound the memory. The [shared reserve](bug-dust-uses-account-reserve.md) is a known issue. |
| 15 | Intervals are deadlines; the successor is a second checkpoint in the slot; certificates may be raw votes. | Within the requirements, which fix neither the successor's slot nor the form of a certificate, and allow shedding aggregation. |
| 16 | The prover's cost is not enforced, and omits signing. | Within the requirements, which ask for a stand-in whose cost grows with votes and depth. |
| 17 | The black-box checker omits some faults, and 3 of its 11 runs failed. | Scenarios and storage tests cover those faults. The causes found for the [refusals](bug-low-limit-throttles-links.md), the [wait](bug-wait-outlasts-quorum.md) and the [staleness](bug-checker-ignores-clock-offsets.md) are fixed; the journal lists the [runs](black-box-runs.md#runs-on-5697350). |

## Contradictions

| | Subject | What stands |
|--:|---|---|
| 1 | The lag on slow uplinks | The limit is owed; its violations are known issues. |
| 2 | Terminal statuses and a restart from backups | They never change. No system can keep that once every copy of a block is lost, so the runbook warns. |
| 3 | Killing a leaving node | Killing is safe while the directory stays, and [`may_stop` is true](bug-may-stop-with-only-copy.md). |
| 4 | What a wiped node needs | Only an address. The checkpoint serves the offline import of watermarks. |
| 5 | Refusals of a known id | The pool and a [stale node](bug-stale-node-refuses-known-id.md) never refuse one. A request that is refused unread cannot be told apart. |
| 6 | What 202 guarantees | A guarantee; see weakening 5. |
| 7 | State limits | A 32nd above a limit may be acknowledged, because [nodes admit concurrently](bug-two-regions-exceed-max-accounts.md). That entry proves that an exact limit conflicts with finalizing every acknowledged payment. Batches of an [unfunded sender](bug-faulty-member-exhausts-accounts.md) can exceed it further, a known issue. |
| 8 | Old receipts | They stay valid, after a [migration](bug-oversized-receipts-do-not-verify.md) if oversized. |
| 9 | The lag metrics | At most 3 with a quorum, apart from the [exemptions](../docs/scenarios.md#measures) and the known issues. |
| 10 | Memory | 1 GiB suffices at the customer's size, and the alert follows the node's own limit. |
| 11 | `data_loss` without `node-record` | Only `ready` and `accept-checkpoint` clear it. A directory whose record was deleted equals one of commit eacad40, which must open without the flag. |
| 12 | Another format | A newer one is refused, and an older one raised. |
| 13 | When busy senders are refused | From an eighth of a limit; the alert's comment was wrong. |
| 14 | The exit code of `slotfin status` | 1 for any diagnosis; the table lists 141. |
