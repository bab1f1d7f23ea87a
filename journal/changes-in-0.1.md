# Changes in versions 0.1.0 to 0.1.3

What each version added, changed and fixed. The [changelog](../CHANGELOG.md) has the upgrade steps.

## 0.1.3 (commit 353a9c9)

### Fixed

- A block file of another chain is not served. A file that returns after a failed read is served again, a torn proof is discarded, and a lost commit record is rebuilt.
- A refused start leaves another node's directory unchanged. An observer's directory under other keys, and emptied `lock` or `watermarks` files, set `data_loss`.
- `backup` keeps `conflict.json`, names the blocks that its node lacks, and works during a backfill and beside stray files. `accept-checkpoint` refuses watermarks that forbid every vote.
- A receipt request at the thread limit, or a signal while a joining node restarts itself, no longer ends the node.
- A node no longer joins a conflicting chain by state sync or by a handover: it exits with 4. Retired keys can no longer cause that exit with a forged proof.
- `accept-checkpoint` refuses beside a peer that has finalized more or does not answer, and below a known handover. The new `slotfin reject-handover` completes a recovery whose terminal block is lost.
- A vote in `audit_log` above the watermarks reveals an unmarked restore and sets `data_loss`.
- A removed node no longer shows `may_stop` while it has the only copy of blocks that the members pruned, and a second change no longer disconnects it.
- The handovers of `checkpoint_file` are stored and backed up. A lost handover is rebuilt, and a corrupt pending change no longer fails backups.
- A node replays its own blocks without peers, restores a backup of its earlier index, and no longer exits when a pending change rotates in its keys.
- Unpruned observers repair each other through members. Backfill no longer stalls finality on a slow disk, or waits behind a gap that no peer can fill.
- Nodes do not vote for a change to an unviable set, and a proposer holds a change back while the new set has no reachable quorum.
- A fast clock, or a cut-off process beside its replacement, no longer makes a node with less than a third of stake sign twice, apart from the [open cases](../docs/protocol.md#two-processes-with-one-key). After a disk loss a node waits 2 s longer before it signs.
- Skew below 1 s, a clock step of less than a quorum, and a brief step of all clocks no longer halt the chain. A node 1 to 2 s from the median signs if the quorum needs it.
- A round may end in the next slot, so finality tolerates more delay, loss and fsync time. The [known issues](../README.md#known-issues) list the limits.
- Honest nodes agree when every block is a last resort. A ban ends when a change replaces the node's proposal key.
- `signing_blocker` has the new value `stalled`, and stays `recovering` until the node's first duty.
- Peers that have seen a replaced process refuse it whatever its start time, until they restart. It exits also after a removal.
- Finality resumes sooner on slow uplinks and after an outage at a handover.
- A 202 needs the grants of a quorum, so nodes together acknowledge no more than blocks take, and at most a 32nd above a state limit. Lossy links cause more 504s.
- A 504 for a batch has `results`, with `null` for each undecided payment.
- A replaced change or a lowered block limit loses no acknowledged payment. A lower limit applies up to five blocks later.
- A missed change, a dropped batch, one burst, copies at several nodes or a member's earlier flood no longer closes a pool.
- A retry of a finalized payment gets its status or 504 within the answer deadline, and no 429 from the pool.
- Allowances of new accounts survive restarts and apply at observers. Small wallets are admitted beside a treasury.
- An observer cannot replace another's batch, and a removed node works as an observer.
- Statements no longer omit payments during a backfill, with a slow clock or with a damaged index, and their `height` never falls. A debit has its `signature`.
- A damaged account index is rebuilt instead of stopping the node.
- `NotAccepted`, `expired` and exit code 1 no longer result from a gateway's error, a wrong URL, a lagging node, a node of another chain or a failed output.
- Equal `pay --reference` commands in one slot each pay.
- Followers detect a chain that was restarted below their cursor.
- Statements, and payrolls beside an observer, work over slow links.
- Usage errors hide passwords, and honour `--json`. `watermarks export` keeps files with other nodes' records, and excludes all past duties if the directory does not record its node.
- A peer's version string no longer aborts a node, and sockets without keys no longer lock peers out.
- Memory limits and the send timeout hold on HTTP/2 and for unread responses. A client's own HTTP/2 connection counts as up to 512 KiB.
- A session that loses a data connection reconnects within seconds. Peers stay reachable during a DNS outage. Relayed bytes have a quota.
- `/health` fails while the pool refuses every payment. New diagnoses: `admission_closed`, `signing_blocked`; a blocked signer has a diagnosis even while `/health` is 200.
- Stalled disk reads no longer block HTTP threads. Waits end in time during a catch-up. Chunked changes work on small machines. Responses have `Cache-Control: no-store`.
- The dashboard is right about observers, removed nodes, long latencies, mistyped ids and changes of stake.
- A node on a full disk starts once it may prune. A request for a block repairs its index and proof.
- `accept-checkpoint` refuses a block whose state cannot be rebuilt, and uses `SLOTFIN_AUDIT_LOG`.
- A validator no longer signs twice after an unmarked rollback beside skewed clocks, or beside its replacement after its peers have restarted. If a peer that the quorum needs restarts, the other nodes show `recovering` while it does.
- A node that keeps more history than its peers rejoins although none has the headers above its tip. Its old blocks answer 503 until a peer has them.
- Backfill continues below blocks that no peer has.
- A pruning node no longer fetches all history while finality is halted.
- Nodes on slow uplinks catch up sooner. Late proposals, late locks, withholding provers and large certificates delay finality less.
- Acknowledged payments of a replaced joining node survive restarts of their holders.
- After any outage, pending payments spread at up to half of the uplink, under any block limit.
- Up to 128 nodes, a 202 means that a whole quorum holds the payment.
- Under clock skew, a payment is no longer acknowledged after its last block was built.
- A stale node answers the retry of a pending payment with 504 instead of `no_finality`. A late pool no longer delays an answer.
- Under a low block limit, an idle node admits a whole request, backup proposers fill their blocks, and copies do not fill the pool.
- A restart no longer renews the allowance of new accounts that pending payments have used.
- A member's flood no longer delays the verification of other members' batches.
- A payroll that a restart from backups has reversed no longer counts as paid on pruned nodes.
- Refused payments no longer block a client's others or a payroll's later rows, and the summary shows their refusal.
- `checkout.ts` reads the older blocks of a node that was down or incomplete at its first start.
- A panic in the account index no longer stops the node.
- Long waits and cancelled followers pass a silent node. Open waits no longer block a browser's payments. A statement's cursor survives a node's clock step.
- Scenarios have `clients = "direct_wallets"`.
- The proxy answers half-closed waits, ignores `Upgrade` and times out stalled bodies.
- `/health` fails while a node is too slow to acknowledge payments.
- Large receipts queue behind the proxy instead of getting 429. A flood of connections from up to eight addresses no longer closes other clients' idle ones.
- Loss and jitter no longer make a fast uplink count as slow. Peers' evidence about it is weighed by stake, and a flooding origin's packets wait behind a relay's own.
- Lost handshakes and crossed dials no longer end working sessions.
- `verify-data`, `backup` and `restore` report a pruned directory without a snapshot, and blocks of another chain below a gap. Backups keep the block files in missing ranges.
- Payrolls work over slower links, and statements take `credits=false`. A browser's waits and followers no longer block its payments. A new checkout does not start at a stale node.
- Overlapping, repeated or many small proofs no longer block a certificate. Two attacks from 36 nodes remain.
- `sync_progress.missing_heights` lists a node's gaps, and `--allow-missing-history` waives no block between them. A `.paid` marker refuses if a gap can hold any payment of its command.
- A rerun does not send a refused row that `pay --to` has paid since. A torn line of `payments.jsonl` hides no later payment. A payroll with a failed row names a row that another command has paid.
- A restarted peer no longer prefers a resumed original to its disconnected replacement.
- A running payroll does not repeat a `pay --to` that precedes its row. `checkout.ts` reads the blocks below a node's gaps.
- Acknowledged payments no longer expire beside many observers, many removed or absent nodes, in a full terminal block, or in the slot that a handover loses.
- A batch is held to the account limits before its sender is funded. A restarted joining node proposes the payments in its log.
- A node whose clock is 1 to 2 s ahead abstains while no slot fails without it.
- A node keeps serving a state that it has just downloaded, so a redirected peer no longer waits two slots. Above 65 nodes, proofs that divide a host's votes no longer keep those votes from other nodes.
- A block that no node has no longer prevents changes (`change accept --allow-missing-history`), or the receipts of the blocks below it.
- A copied file of a reversed chain no longer causes a false exit with code 4.

### Changed

- The README's highest throughput is 50,000 tx/s. The earlier 150,000 was measured before the fixes of admission, and has not been repeated.
- A flood from many wallets can take 0.94 of a block, instead of 0.8.
- Nodes notice a failed peer within 600 ms plus four round trips, instead of two.
- A banned proposer is ignored only while unbanned live peers hold over a third of stake.
- Below the default block limit, the pool may hold up to two blocks for each node.

## 0.1.2 (commit 51dd9d3)

### Added

- The clients and the command line [ask other nodes](../docs/clients.md#failover) as soon as an answer or a block is overdue. TypeScript has `signPayments`.
- Scenarios have [`clients = "wallets"`](../docs/scenarios.md#load), and run with [several load generators](../docs/scenarios.md#separate-machines). `report.json` says if the generator fell behind.
- A node [measures its uplink](../docs/network.md#upload), and sends votes before blocks and blocks before new payments. Scenarios have the fault `bandwidth`.
- Aggregation follows the measured uplinks, and [sheds in steps](../docs/aggregation.md#slow-uplinks). The status, the metrics and the dashboard show the rate and the step. `plan --link-mbit-s` predicts the load that an uplink carries.
- `pay --file` prints its total, lists all invalid rows, and has `--dry-run`, `--expected-total`, `--skip-paid` and `--repeat`.
- HTTP/2, `api.trusted_proxies`, and a proxy configuration in `deploy/Caddyfile`.
- `last_change` in `/v1/validators`, `former_name` in `/v1/peers`, `is_open_ended` in statements, and the metrics `slotfin_http_waits` and `slotfin_http_request_bytes`.

### Changed

- Large blocks are [executed](parallel-execution.md) three to four times faster, and a start loads and replays its state about eight times faster.
- Blocks are [finalized sooner](../docs/aggregation.md#figures), most of all in large networks, which verify more proofs for it. `vote_piece_limit` and `confirm_piece_limit` now default to 128; lower them for less CPU and smaller receipts.
- Block space, unexpired ids and new accounts are [shared by balance](../docs/mempool.md#fairness). A wallet can now create only as many accounts as its [allowance](../docs/memory.md#state-limits) covers. If a payroll needs more, give its payer more money or raise `max_new_accounts_per_slot`.
- Above 32 nodes, [relays](../docs/mempool.md#batches) broadcast the batches. A submission is answered within 850 ms at any size.
- A node that is far behind [syncs by state difference](../docs/sync.md#sync) and votes before it has the missed blocks. Queries for those answer `syncing` until backfill ends, and `change accept` refuses until then. Syncing nodes serve each other when a holder's uplink is full.
- The upload cap of a scenario no longer gives votes priority. The simulator charges CPU time on the shared cores of `--cores`, for which `--verifier-cores` is an alias.
- A wait ends with 503 `no_finality` at a node that has reached no quorum for a slot.
- HTTP limits apply to an IPv6 /64, and to 64 MiB of bodies a second. A body of payments or ids may have 1,024 escapes or non-ASCII bytes. A CORS preflight gets 200.

### Fixed

- A joining node keeps running when a replacement change shifts or withdraws its index, or its binary is reinstalled.
- A node that reaches less than two thirds of stake, such as an observer after a change, answers `/health` with 503 and has the diagnosis `no_quorum_connected`.
- `change propose --rotate` refuses a public file with fewer validators than the node has. Scripts that intend this add `--allow-fewer-validators`.
- `restore` refuses a backup with a damaged or missing file; it used to omit the file and report success. `backup` reports the torn records that it omits, and `backup --json` has the copy's `data_loss` flag.
- A stop while the account index opens no longer deletes the index, and its compactions no longer keep a second core busy.
- A statement whose upper bound has just passed waits for its last block. A descending one keeps the `height` of its first page, a reversed range is refused, and `slotfin statement` applies a time's named zone.
- The dashboard and `report.html` show completed changes and retired nodes. The dashboard shows emptied accounts, the blocks of slots that its node missed, and the right cause of a stall after a change.
- `pay --file` paid a copied, renamed or edited file again, and misread amounts after an unquoted comma, as did `genesis`.
- `receipt fetch --out` and `watermarks export` overwrote any file, secret keys included. The latter accepted another node's directory of commit eacad40.
- The TypeScript verifier accepted approvals of a change that the nodes refuse.
- A change could install a validator set that never finalized, or parameters that stopped payments. `slotfin genesis`, `slotfin change` and the nodes [refuse both](../docs/epochs.md#sets-that-are-refused). A scenario's change takes `expect_refused`.
- An acknowledged payment could expire if it was resent while a flooding node held it, if its holders left the validator set, or if a change lowered `max_block_payments` below the size of its batch. A removed node now says when it [may be stopped](../docs/runbook.md#a-node-leaves).
- A restarted node could drop an observer's acknowledged payments, if a faulty member had forged their batch.
- In a chain's first day, genesis nodes with emptied disks could start a second chain.
- One faulty member could halt a restarted node with a misleading finality proof, or make a handover too large to serve. [Certificates](../docs/protocol.md#certificates) now have size limits, which both receipt verifiers enforce. A node shrinks stored ones at its first start; fetch a receipt again if it is refused for its size.
- Waits cost no CPU until their answer, and end when their client disconnects. Health and metrics are answered at the connection limit.

## 0.1.1 (commit 6266c6c)

### Added

For operators:

- [`slotfin change`](../docs/operations.md#change-the-validator-set) adds and removes nodes, moves stake, replaces keys and sets parameters on a running network, in [epochs](../docs/epochs.md). With it come `slotfin keygen operator`, `next_key_file`, `checkpoint_file`, `POST /v1/changes`, `GET /v1/validators`, `GET /v1/handovers` and `epoch` in the status.
- `slotfin backup` [copies a running node's data](../docs/runbook.md#back-up-a-node). `slotfin restore`, `mark-restored` and `accept-checkpoint` bring it back. The status has `data_loss`.
- SIGHUP [reloads](../docs/configuration.md#reloading) peer addresses, observers and key files, and reopens the audit log.
- A node that is not ready or not finalizing gives a [`diagnosis`](../docs/runbook.md#finality-is-stalled) in its status and its log.
- The chain parameters `max_accounts`, `max_new_accounts_per_slot` and `max_unexpired_ids`, and a [memory budget](../docs/memory.md) for buffers.
- [Metrics](../docs/monitoring.md#metrics) for the disk, each peer, replication, state limits and the first retained height. Alerts for the disk and state limits, and a runbook entry for every alert.
- The [dashboard](../docs/monitoring.md#dashboard) shows the validator set, and looks up accounts, blocks and a payment's details. Its timeline names the slowest step and missed deadlines, and can pause and go back.
- A node runs [in a container](../docs/operations.md#run-in-a-container), as PID 1 and with group-readable secret mounts.
- A network may have 1,048,576 validators, and slots of 2 to 12 s (`slotfin genesis --slot-duration-ms`). `slotfin plan` takes `--sites`, `--verifier-cores` and `--slot-duration-ms`.

For merchants and wallets:

- [Statements](../docs/api.md#statements): `GET /v1/accounts/{key}/payments` and `slotfin statement`.
- `settle_payments`, `settlePayments` and the resumable [`slotfin pay --file`](../docs/payrolls.md). Concurrent single calls share batches, through `POST /v1/payments/statuses`.
- Checksummed [addresses](../docs/api.md#addresses), accepted wherever an account is.
- Receipts of every epoch verify from genesis or from a [trusted checkpoint](../docs/operations.md#checkpoints), in the command line and both clients.
- The TypeScript client verifies receipts without the `slotfin` binary, and runs in browsers. `api.cors_origins` allows their origins.
- `wait_ms` on the receipt route, and `is_stale` and `first_retained_height` in the status.

For testing:

- `slotfin simulate --search` finds the [fault schedules](../docs/simulator.md#fault-search) with the highest lag and p99, `--shrink` reduces a failing scenario, and `--changes` draws changes of the validator set.
- Scenario files take [`[[change]]`](../docs/scenarios.md#scenario-files), `slot_duration_ms`, `max_block_payments`, the state limits, and the Byzantine behaviors `false_prevote`, `flood`, `conflicting_batches` and `censor`.
- [Reports](../docs/scenarios.md#measures) have overdue payments, three more latencies, the checked share of time, and a `kind` for each violation.

### Changed

- An acknowledgement means that nodes with more than a third of stake have the payment [on disk](../docs/mempool.md#answers-to-a-submission), so it takes a round trip between nodes. Every node writes all batches to its intake log.
- Full blocks are [shared between entry nodes](../docs/mempool.md#blocks), and a block that omits replicated payments is passed over.
- Blocks are [finalized sooner](../docs/aggregation.md#figures): a node proves its votes before their release, and plans use measured regions and cores.
- A returning node [catches up](../docs/sync.md#sync) faster: it downloads blocks and a current state from several peers at once, and batches no longer starve those downloads.
- A restarted node reports `ready` only once it votes, which is up to 6 s later. Stopping the next node at that moment no longer costs a slot.
- A node whose validator keys are in no known set starts as an observer, with a warning, if it has peers. It was refused.
- Peer connections use [BBR](../docs/network.md#wide-area-links).
- The default [snapshot intervals](../docs/configuration.md#chain) grow with the state, so that snapshots write no more than blocks do.
- Votes are signed with the arithmetic of `blst`, and x86-64 CPUs without AVX-512 IFMA verify payments with `ed25519-zebra`. Signatures and their validity are unchanged; the [costs](payment-signatures.md#the-present-costs) differ.
- Threads no longer request short time slices.
- The clients and `slotfin genesis` refuse an account that is no valid public key.
- The command line and the Rust client trust the system's certificate roots and `SSL_CERT_FILE`.
- A scenario or black-box run fails if an acknowledged payment is not finalized after 5 slots with a quorum.
- The `rollback` fault overwrites the files in place, unless it sets `detected`.
- The simulator runs the [same core](../docs/architecture.md#core-and-drivers) as a node, so a seed gives another run than before.
- The test crates have moved from `crates/` to `testing/`.

### Fixed

In the node:

- **Safety:** successive disk losses inside the fault model could finalize conflicting blocks.
- **Safety:** restoring most nodes from old copies reversed finalized payments. They now wait for intact nodes or for their operators.
- Proposers that were cut off for under a second, or that equivocated, could stall finality for many slots. Nodes now agree on the block in a [pre-vote](../docs/protocol.md#the-pre-vote) and demote the proposer of a split slot. Bans and demotions survive a restart.
- Acknowledged payments expired when their entry node failed, or when an uplink was saturated. A node now [refuses](../docs/mempool.md#admission) what the network cannot replicate or finalize; [very slow uplinks](../docs/aggregation.md#slow-uplinks) remain a limit.
- Restarting a node while exactly a third of stake was down stopped finality.
- One member could delay all payments with conflicting or unfunded batches.
- A flood of payments to new accounts, stalled event streams or unfinished request headers could exhaust a node's memory. Slow readers of old blocks kept other streams from resuming.
- A node that was cut off gave old balances and called finalized payments `unknown`.
- A node that saw conflicting finality restarted in a loop. It now saves both proofs and [exits with code 4](../docs/runbook.md#a-node-exits-with-code-4).
- The signer relied on the replica to refuse a conflicting vote or proposal.
- A node that broadcast its raw votes could keep every slot from being justified on merged proofs.
- Networks of hundreds of nodes needed up to 6 s to detect a partition, and lost proofs on dead relays meanwhile. Established sessions timed out while many peers connected.
- A stream above the tip got no keep-alive, and a half-closing client got no answer.
- SIGUSR1, SIGUSR2 and SIGXFSZ ended a node without a message.
- Oversized configuration, genesis and public files were read before they were refused.
- A binary built on a CPU with ADX instructions did not run on one without them.

In the clients and the command line:

- Followers crossed a fork unnoticed. The TypeScript follower hung on a silent node under Node.js 20 and 22.
- Settling a stored payment reported "not accepted" if it was expired, or finalized but pruned. It now gives `expired`, or `Undecided` whenever no node can look the payment up.
- The clients printed the password of a node URL, and the TypeScript client never sent it.
- `slotfin genesis` read `KEY,1,500` as a balance of 1 under a header with three columns.
- `slotfin watermarks export` accepted another node's data directory.
- `checkout.ts` could not start on pruned nodes.

In monitoring and reports:

- Alerts did not fire while the reason for blocked signing or refused payments alternated, or when all clocks stepped back.
- The dashboard called a mistyped id expired, hid the newest slots on a phone, ignored its own node's slow prover, and understated the throughput after a restart.
- A fault of 1 ms exempted a node from the lag check for 4 slots, and any degraded or Byzantine node excused all lateness in `slotfin simulate --random`. A scenario that passed for these reasons now fails.
- `report.html` lacked the lag during outages, payments at their finalization time, failed attempts and each fault's parameters.

## 0.1.0 (commit eacad40)

### Added

- `slotfin scenario host` and `slotfin scenario run --hosts` run any scenario file on [separate machines](../docs/scenarios.md#separate-machines), with its faults and all five checks.
- `drift` in `report.json` has each quarter's latency percentiles, maximum memory, maximum open files and data directory sizes.

### Changed

- Payment signatures are [faster](../docs/prover.md#payment-signatures) on x86-64 CPUs without AVX-512 IFMA. Validity is unchanged.
- A node [limits its rate of submissions](../docs/mempool.md#admission) while signature verification waits for CPU.
- Signing 256 votes takes a third of the CPU time, and broadcast proofs are paced at `link_mbit_s`.
- A `verifier_core_count` above 4 starts that many verifier threads.
- Payment batches are sent directly in networks of up to 32 nodes, instead of 17.
- `disk_growth` in `report.json` ends with the load instead of the final reads.
- HTTP and submission threads have a lower priority only while they are [busy](../docs/configuration.md#resources), which shortens acknowledgements on shared cores.
- An intake segment may end in up to 1 MiB of zeros. The previous release truncates them at its start, and its offline verification reports them as a defect.

### Fixed

- **Safety:** one Byzantine node could forge other nodes' statuses and probe answers through relays.
- One Byzantine node could spend honest nodes' aggregation quotas, and leave a round without a quorum.
- A node with slow verifiers pulled and verified the same certificate from every peer, and stayed behind.
- Late proposals, late locks and rejoining nodes cost slots needlessly.
- Above 21 nodes, one Byzantine node could prevent a quorum with invalid proofs under forged origins. The origin now [signs each relayed packet](../docs/network.md#relayed-packets), and is charged for it.
- A half of a double spend that got no answer and was then rejected counts in `invalid_payments` unless it is in a block. It counted as refused, with infinite latency.
- A command whose standard output is closed exits with code 141 and no message.
