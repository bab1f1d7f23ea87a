# Bugs

One entry for each bug: how it showed, its cause, and the repairs that were tried. The [decisions](README.md)
have their own index.

- [Absent members took the reports that a proposer needed](bug-absent-members-take-reports.md)
- [`accept-checkpoint` ignored `SLOTFIN_AUDIT_LOG`](bug-acceptance-ignores-audit-log-override.md)
- [One flipped bit in the account index made statements omit payments](bug-account-index-omits-payments.md)
- [A panic of the account index's database stopped the node once](bug-account-index-panic.md)
- [After three panics, the account index stayed closed until a restart](bug-account-index-stays-closed.md)
- [A damaged account index aborted a node at each start, or was never rebuilt](bug-account-index-stops-node.md)
- [A node acknowledged payments that could no longer reach a block](bug-acknowledgement-near-expiry.md)
- [Acknowledgements had long tails above 32 nodes](bug-acknowledgement-tails-with-relays.md)
- [The network admitted more than its slowest member verifies](bug-admission-outruns-slowest-member.md)
- [The adversary of a node process did nothing after the first set change](bug-adversary-inert-after-change.md)
- [Open: four earlier bounds of the aggregation, and fallbacks of very large sets](bug-aggregation-bounds.md)
- [A stall of a minute fired no alert, and lanes did not count toward `max_accounts`](bug-alerts-are-late-or-blind.md)
- [A wallet could use its allowance of new accounts several times](bug-allowance-granted-again.md)
- [An exhausted allowance was reported as transient](bug-allowance-reported-as-transient.md)
- [A node that altered a receipt made one `pay` command pay any number of times](bug-altered-receipt-repeats-payment.md)
- [`approve` signed an operator key that nobody holds](bug-approve-signs-unproven-operator-key.md)
- [`archive verify` timed out on a large `accounts.bin`](bug-archive-accounts-timeout.md)
- [The archive alert fired only after a node's first pruning](bug-archive-alert-after-pruning.md)
- [An archive that had only its index, or started late, counted as complete](bug-archive-without-blocks-counts.md)
- [Backfill crossed unavailable blocks slowly](bug-backfill-crosses-gap-slowly.md)
- [Backfill served the blocks below a sync without headers](bug-backfill-serves-unlinked-blocks.md)
- [A backfill on a slow disk stalled finality](bug-backfill-stalls-finality.md)
- [`backup` failed on an intact node that backfills, or beside a stray file](bug-backup-fails-during-backfill.md)
- [`backup` omitted `conflict.json`](bug-backup-omits-conflict-proofs.md)
- [`backup` did not say that its copy lacked blocks](bug-backup-silent-about-gaps.md)
- [Bans outlived their keys and stalled finality](bug-bans-stall-finality.md)
- [Batches of malformed items took a node to 2.5 GiB](bug-batch-items-exceed-memory.md)
- [Batch repair delayed the block that the quorum waited for](bug-batch-repair-delays-justified-block.md)
- [The Rust client split a lane's group into two requests](bug-batch-split-after-two-items.md)
- [Tokio aborts at a thread limit if it has no blocking thread](bug-blocking-thread-limit.md)
- [A member's flood on one topic kept a restarted node from catching up](bug-blocks-flood-starves-sync.md)
- [A small chunked change was always refused, and two clients could hold all body memory](bug-body-memory.md)
- [A browser showed a cached balance](bug-browser-caches-answers.md)
- [In a browser, open waits blocked the page's payments](bug-browser-waits-block-payments.md)
- [One burst got an honest observer restricted](bug-burst-restricts-observer.md)
- [Caches served the blocks below a sync without headers](bug-cache-serves-unlinked-blocks.md)
- [A node without a quorum handed the chain to a set that had none](bug-change-proposed-without-quorum.md)
- [The black-box checker judged separate hosts by the client's clock](bug-checker-ignores-clock-offsets.md)
- [A new checkout skipped a paid order, or never started, on pruned nodes](bug-checkout-on-pruned-nodes.md)
- [After one failed read of an order, `checkout.ts` never released it](bug-checkout-skips-order-after-read-error.md)
- [`accept-checkpoint` reversed payments that the node's own archive held](bug-checkpoint-accepted-below-archive.md)
- [`accept-checkpoint genesis` started a second chain beside a peer with history](bug-checkpoint-accepted-beside-silent-peer.md)
- [A verified backup was unusable without `checkpoint_file`](bug-checkpoint-handovers-not-stored.md)
- [`accept-checkpoint` accepted a checkpoint whose state nobody could rebuild](bug-checkpoint-without-state.md)
- [A client congested its own link](bug-client-congests-its-link.md)
- [Long waits and cancelled followers stayed at a silent node](bug-client-stays-at-silent-node.md)
- [The clients ignored a clock offset of less than one slot](bug-client-truncates-clock-offset.md)
- [Neither client left a slow node once its bytes arrived](bug-clients-stay-at-slow-node.md)
- [A forward clock step halted the chain until that time](bug-clock-step-halts-chain.md)
- [Smaller faults of the wallet commands](bug-command-line-faults.md)
- [A backup whose update was killed after its commit could not be read from read-only storage](bug-committed-update-needs-writes.md)
- [Nodes together acknowledged more than the blocks could take](bug-concurrent-acknowledgements-exceed-blocks.md)
- [Concurrent stop checks all passed](bug-concurrent-stop-checks.md)
- [A mistake in `key_command` or `upstreams` logged the token or the password](bug-configuration-errors-log-secrets.md)
- [A handover of a conflicting chain halted the network without exit code 4](bug-conflicting-handover.md)
- [A small node with a full table of connections refused every full batch](bug-connections-exclude-batches.md)
- [Sending each payment to several nodes collapsed admission](bug-copies-collapse-admission.md)
- [Copies filled the pool beside half-empty blocks](bug-copies-exhaust-pool-memory.md)
- [A payroll in which every amount was corrected was paid again](bug-corrected-payroll-is-paid-twice.md)
- [A corrupt copy of a rarely saved value failed `verify-data` after every restart](bug-corrupt-value-file-stays.md)
- [Proofs sent to few nodes can suppress honest votes](bug-counted-proofs-suppress-collected-votes.md)
- [A late crossed dial ended both sessions, and all name look-ups started at once](bug-crossed-dials.md)
- [After a clock step, a valid statement cursor counted as one of another chain](bug-cursor-refused-after-clock-step.md)
- [A cut-off process and its replacement signed conflicting votes](bug-cut-off-copy-signs-twice.md)
- [Cut-off nodes demoted an honest proposer for a day](bug-cut-off-node-demotes-proposer.md)
- [A node that was just cut off gave a final refusal for a funded payment](bug-cut-off-node-refuses-funded-payment.md)
- [A node on a damaged copy reported its history as complete](bug-damaged-copy-reports-complete-history.md)
- [Damage to both newest copies of the lock was a rollback without the flag](bug-damaged-lock-copies-roll-back.md)
- [The dashboard made false statements](bug-dashboard-false-statements.md)
- [The dashboard misled its users during faults, and lost their look-ups](bug-dashboard-misleads-during-faults.md)
- [The dashboard reported a stall for an observer's wrong clock](bug-dashboard-observer-clock.md)
- [The vote deadline split a pre-vote that was about to agree](bug-deadline-splits-vote.md)
- [Open: a declined payroll uses up its allowance](bug-declined-payroll-uses-allowance.md)
- [A deferred change left every submission undecided](bug-deferred-change-blocks-acknowledgements.md)
- [A deferred change blocked every other change until it expired](bug-deferred-change-blocks-all-changes.md)
- [A deferred change could take effect anyway](bug-deferred-terminal-block-gets-votes.md)
- [Tolerated delay and loss stalled finality](bug-delay-and-loss-stall-finality.md)
- [`devnet --peer-port` was silently ignored](bug-devnet-ignores-peer-port.md)
- [A directory counted as intact without a proof that the node's keys wrote it](bug-directory-intact-without-proof.md)
- [A dropped directory lock stayed held by a child process](bug-directory-lock-inherited.md)
- [The disk alert ignored a linked volume](bug-disk-alert-ignores-linked-volume.md)
- [Stalled disk reads blocked every HTTP thread](bug-disk-reads-on-http-threads.md)
- [One stall of a distant member limited admission for good](bug-distant-member-closes-window.md)
- [A double vote after a key rotation left no evidence](bug-double-vote-after-rotation.md)
- [A valid draft was refused: after a key's replacement, and in its last 15 slots](bug-draft-refused-although-valid.md)
- [One dropped batch closed its entry node](bug-dropped-batch-closes-entry-node.md)
- [The rejected dust of censors displaced payments from an honest block](bug-dust-displaces-payments.md)
- [A wallet with a balance of 1 filled the pool's memory](bug-dust-flood-fills-pool-memory.md)
- [A dust flood can block payments to new accounts](bug-dust-uses-account-reserve.md)
- [Open: one dust wallet prevents signer changes and first lanes](bug-dust-wallet-blocks-signer-changes.md)
- [Every honest node voted for its own block](bug-each-node-votes-for-its-own-block.md)
- [Two equal pay commands in one slot paid once](bug-equal-payments-in-one-slot.md)
- [Two equal transfers that a library signed in one slot were one payment](bug-equal-transfers-in-a-library.md)
- [A member that once sent conflicting batches acknowledged payments that expired](bug-equivocator-acknowledges-omitted-payments.md)
- [The command line took a failed request for a verdict](bug-error-counts-as-verdict.md)
- [A node of another chain reported a finalized payment as expired](bug-expired-from-another-chain.md)
- [Two processes of one node can vote in one slot after a handover](bug-expired-leases-shorten-wait.md)
- [A burst with a near expiry made voters reject every honest block](bug-expiring-burst-trips-omission-rule.md)
- [A failure while the chain loaded locked out the previous release](bug-failed-load-raises-format.md)
- [Open: acknowledged payments are late when capacity falls](bug-falling-capacity-delays-payments.md)
- [Diagnoses blamed peers or the network without a cause](bug-false-stall-diagnoses.md)
- [A node with a fast clock signed although no slot had failed](bug-fast-clock-does-not-abstain.md)
- [A fast clock and a disk loss made a validator vote twice](bug-fast-clock-signs-twice.md)
- [Loss or jitter made a fast uplink count as slow, and a fall was measured late](bug-fast-link-measured-as-slow.md)
- [Partly open: a faulty member can use up all free accounts](bug-faulty-member-exhausts-accounts.md)
- [A faulty origin made voters reject honest blocks for a displaced backlog](bug-faulty-origin-displaces-required-backlog.md)
- [A retry of a finalized payment got 429](bug-finalized-retry-refused.md)
- [A first backup was "verified" although no state could be rebuilt from it](bug-first-backup-without-state.md)
- [One flooding client got other clients' payments refused](bug-flood-shortens-other-clients-timeout.md)
- [A flooding member delayed honest payments](bug-flooding-member-delays-payments.md)
- [A follower deadlocks at the first proof of a new epoch](bug-follower-deadlocks-at-new-epoch.md)
- [A follower moved between nodes for ever if each was slow to start a block](bug-follower-loops-on-slow-block.md)
- [A follower did not notice a restart from backups](bug-follower-misses-rollback.md)
- [A follower did not notice a silent upstream](bug-follower-misses-silent-upstream.md)
- [Followers stalled until their upstream had backfilled its gap](bug-follower-stalls-behind-backfilling-relay.md)
- [A follower's stop could exit with code 1](bug-follower-stop-exits-with-error.md)
- [A follower waited without end for headers that no upstream had](bug-follower-waits-for-lost-headers.md)
- [A follower with a slow clock could answer from an older state than before its start](bug-follower-with-slow-clock-goes-back.md)
- [Followers stayed stale for minutes after a short outage of their upstream](bug-followers-stay-behind-after-outage.md)
- [One archive file that a server answered with 403 hid all lower blocks](bug-forbidden-archive-file-hides-blocks.md)
- [A block file of another chain was served](bug-foreign-block-file.md)
- [A copied block file caused a false exit with code 4](bug-foreign-file-at-terminal-height.md)
- [`issuer freeze` with a used name exited with 0 and left the account unfrozen](bug-freeze-with-used-name.md)
- [A node on a full disk could not start in order to prune](bug-full-disk-cannot-prune.md)
- [A disk that filled during the backfill above a restored backup could not be pruned](bug-full-disk-during-backfill.md)
- [A gap that no peer can fill stopped the repair of every lower block (partly open)](bug-gap-blocks-lower-repairs.md)
- [A new query parameter shifted the arguments of generated clients](bug-generated-client-arguments.md)
- [A pruning node fetched all history while finality was halted](bug-halted-node-backfills-pruned-history.md)
- [Acknowledged payments expired in the slot after a terminal block](bug-handover-expires-payments.md)
- [A change to a set that cannot finalize halts the chain for good (partly open)](bug-handover-to-set-that-cannot-finalize.md)
- [Connections without keys kept a restarted node out](bug-handshake-flood.md)
- [A request with 150 small headers got 431](bug-header-count-limit.md)
- [Header reads bypassed the queue of their client](bug-header-reads-bypass-queue.md)
- [A node reported its history as complete after one timeout of a header request](bug-header-timeout-counts-as-refusal.md)
- [A node could not rejoin if no peer had the headers above its tip (partly open)](bug-headers-lost-with-replaced-disks.md)
- [A node refused every payment with `/health` 200](bug-healthy-node-refuses-payments.md)
- [A node with a nearly dead upload had `/health` 200](bug-healthy-node-with-dead-upload.md)
- [`history_unavailable` could name a slow link or a restarted download](bug-history-unavailable-on-slow-link.md)
- [Clients exhausted a node's memory in four ways](bug-http-memory-exhaustion.md)
- [With small limits, an idle node refused part of a request](bug-idle-node-refuses-large-request.md)
- [`pay --draft` sent money beside `--expiry-slot`, and other flags were ignored](bug-ignored-flags.md)
- [Imported watermarks halted a recovery from backups, without a message](bug-imported-watermarks-halt-recovery.md)
- [One failed read marked an intact block as lost for good](bug-intact-block-lost-after-failed-read.md)
- [A mistyped key in `set_signers` was reported as a bad signature](bug-invalid-new-key-is-bad-signature.md)
- [One invalid payment failed the concurrent calls of the TypeScript client](bug-invalid-payment-fails-batch.md)
- [After invalid signatures, an idle node refused a client's valid payments for a minute](bug-invalid-signatures-refuse-valid-ones.md)
- [17 invalid requests a second failed most payments of another client](bug-invalid-signatures-starve-clients.md)
- [A joined node outlived its killed launcher](bug-joined-node-outlives-launcher.md)
- [A restarted joining node did not count itself as a holder](bug-joiner-is-no-holder-of-its-log.md)
- [Wiped joining nodes with slow clocks forked the chain](bug-joiners-ready-in-old-epoch.md)
- [A known id with a bad signature got 202](bug-known-id-with-bad-signature.md)
- [A lane's later transactions were acknowledged after a refusal](bug-lane-continues-after-refusal.md)
- [A lane writer reported applied or funded rows as rejected](bug-lane-writer-misreads-refusals.md)
- [Nodes refused payments beside blocks that were 83% full](bug-large-batches-underfill-blocks.md)
- [1,000 nodes stall after a cut, and planning can delay the replica](bug-large-fleets-stall.md)
- [70 idle connections made a node drop every large request head](bug-large-heads-exclude-other-clients.md)
- [Open: after an outage, a large host on a slow uplink delays finality](bug-large-host-late-after-outage.md)
- [The replaced process of a large node does not exit (open)](bug-large-node-never-exits.md)
- [A transaction of over half a block was left out until it expired](bug-large-transaction-starved.md)
- [Submissions were answered after about a second](bug-late-answers-to-submissions.md)
- [A slow machine failed the overload test without a fault of the nodes](bug-late-load-generator.md)
- [A late lock left the next slot without a proposal](bug-late-lock-leaves-no-proposal.md)
- [Open: on lossy links, finality resumes 5 to 11 slots after a heal](bug-late-recovery-on-lossy-links.md)
- [A split pre-vote could end a liar's demotion](bug-later-step-lifts-demotion.md)
- [A removed node showed `may_stop` with the only files of unlinked blocks](bug-leaver-forgets-unlinked-files.md)
- [Open: a liar keeps a node out of the next epoch](bug-liar-delays-handover.md)
- [Liars could block a certificate with valid proofs](bug-liars-block-certificate.md)
- [Liars can steer a ranking and evade a demotion](bug-liars-delay-aggregation.md)
- [One node could make a library's caller pay twice beside an honest node](bug-libraries-believe-one-node.md)
- [Light HTTP/2 clients were reset](bug-light-http2-clients-reset.md)
- [One answer of 15 MiB aborted a follower with a capped address space](bug-lists-without-maximum-length.md)
- [`timeoutMs: Infinity` ended TypeScript's `writeLane` at once](bug-long-timeout-ends-at-once.md)
- [Tests of admission had been loosened](bug-loosened-admission-tests.md)
- [The baselines' test accepted any violation of a time limit](bug-loosened-baseline-test.md)
- [Two chain tests no longer asserted where a block's payments are pending](bug-loosened-chain-pool-assertions.md)
- [The simulator had relaxed two checks of leaving nodes](bug-loosened-checks-of-leaving-nodes.md)
- [The test of twice the provers no longer compared `mean_cores`](bug-loosened-prover-comparison.md)
- [Open: tests that were loosened after failing runs](bug-loosened-tests.md)
- [The wallet load lost its connection for each merchant](bug-loosened-wallet-load.md)
- [Heavy loss ended sessions whose addresses worked](bug-loss-ends-sessions.md)
- [Open: the tolerated loss keeps an upload estimate at a few Mbit/s](bug-loss-keeps-upload-estimate-low.md)
- [Delay and loss left submissions undecided](bug-loss-leaves-submissions-undecided.md)
- [Tolerated delay and loss throttled admission](bug-loss-throttles-admission.md)
- [Open: a slow uplink with loss counts as fast](bug-lossy-slow-link-counts-as-fast.md)
- [A lost block took the receipts of intact blocks below it](bug-lost-block-hides-receipts.md)
- [A block that no node has prevented every change](bug-lost-block-prevents-changes.md)
- [One flipped bit in a backup's commit record discarded its chain](bug-lost-commit-record-discards-chain.md)
- [A sole member that lost its newest `tip` could not continue without reversing an intact block](bug-lost-commit-record-discards-lock.md)
- [A corrupt or deleted handover made the replay compute a wrong state](bug-lost-handover-replays-wrong-state.md)
- [A low block limit throttled congested links](bug-low-limit-throttles-links.md)
- [Lowering the block limit let an acknowledged backlog expire](bug-lowered-block-limit-expires-backlog.md)
- [A lowered block limit closed every pool after one member's flood](bug-lowered-limit-closes-pools.md)
- [A marker let a second state directory repeat the rows that were paid in a gap](bug-marker-passes-beside-gap.md)
- [A removed node said `may_stop` while it had the only copy of old blocks](bug-may-stop-with-only-copy.md)
- [`SlotfinMemoryHigh` could not fire on a machine of the recommended size](bug-memory-alert-has-fixed-limit.md)
- [A new message kept the wire version](bug-message-without-wire-version.md)
- [A node that missed a change refused every payment](bug-missed-change-closes-pool.md)
- [A name in Turkish or German upper case paid again](bug-name-in-upper-case.md)
- [Name look-ups had no timeout](bug-name-lookup-without-timeout.md)
- [A needed node with a fast clock never voted beside a withholder](bug-needed-fast-clock-never-votes.md)
- [Open: a restart of needed nodes costs more slots than it must](bug-no-block-after-restart.md)
- [A paid payment was reported as not accepted](bug-not-accepted-for-paid-payment.md)
- [Open: each observer grants an allowance again for lanes](bug-observer-grants-lane-allowance-again.md)
- [One observer could replace another's confirmed batch](bug-observer-replaces-batch.md)
- [Two unpruned observers could not repair each other](bug-observers-cannot-repair-each-other.md)
- [Many observers acknowledged more than the blocks carried](bug-observers-exceed-backlog.md)
- [A corrupt, obsolete `pending.change` failed every backup](bug-obsolete-pending-change-fails-backups.md)
- [Limit: a file that is missing from a backup of commit 6266c6c goes unnoticed](bug-old-backup-lacks-manifest.md)
- [Old batches filled a member's slow downlink (partly fixed)](bug-old-batches-fill-downlink.md)
- [A proposer could omit half of the payments, or all of them behind dust](bug-omissions-beside-bare-quorum.md)
- [One lying node decided a command's result although an honest node was listed](bug-one-node-decides-beside-honest-one.md)
- [One pending payment made a whole request undecided](bug-one-payment-makes-request-undecided.md)
- [A command's only node could make two equal commands pay three times](bug-only-node-causes-third-payment.md)
- [A short outage discarded a whole state download](bug-outage-discards-state-download.md)
- [Acknowledged payments expire during an outage](bug-outage-outlasts-expiry.md)
- [`accept-checkpoint` took an outdated checkpoint beside a peer that had finalized more](bug-outdated-checkpoint-accepted.md)
- [An overload stalled nodes of one core](bug-overload-stalls-small-nodes.md)
- [Valid receipts of 6266c6c with an oversized proof no longer verified](bug-oversized-receipts-do-not-verify.md)
- [A node's own checkpoint blocked recoveries from backups of an earlier epoch](bug-own-checkpoint-blocks-recovery.md)
- [A paced response had two `content-length` headers, which HTTP/2 clients reject](bug-paced-response-has-two-lengths.md)
- [An acknowledged payment can lose all its holders](bug-payment-loses-all-holders.md)
- [Payrolls were paid in part, or reported as failed, by gaps in the check of funds](bug-payroll-checks-skipped.md)
- [A payroll within its allowance emptied the reserve of every observer](bug-payroll-empties-reserve.md)
- [A payroll repeats an earlier release's payment that is still in transit](bug-payroll-old-payment-in-transit.md)
- [A payroll paid rows twice or not at all, with exit code 0](bug-payroll-paid-twice-or-skipped.md)
- [A payroll repeated a pending single payment](bug-payroll-repeats-single-payment.md)
- [The first version of the payroll rule failed on pruned nodes and in outages](bug-payroll-rule-under-faults.md)
- [After a slow read of whole blocks, a payroll signed payments that had expired](bug-payroll-signs-expired-payments.md)
- [A payroll waited 3 slots for each gap of a node](bug-payroll-waits-for-each-gap.md)
- [A payroll waived the blocks between two gaps of a node](bug-payroll-waives-blocks-between-gaps.md)
- [A payroll waived heights that a node had, and could not waive others](bug-payroll-waives-wrong-heights.md)
- [Two concurrent payrolls with an equal row shared one payment](bug-payrolls-share-one-payment.md)
- [A peer's version string aborted a node at its next scrape](bug-peer-version-aborts-scrape.md)
- [Faulty peers could steer a node's upload estimate](bug-peers-steer-upload-estimate.md)
- [A payroll with a failed row reported another command's payment as its own](bug-preempted-row-reported-finalized.md)
- [With host names in a private range, a moved node stayed in `data_loss`](bug-private-host-names-are-not-dialed.md)
- [Open: at a round trip of 400 ms, a lowered estimate needs minutes to recover](bug-probes-shorter-than-round-trip.md)
- [Large proposals prolonged a stall](bug-proposal-overload.md)
- [Losing proposals suppressed the reports of acknowledged batches](bug-proposals-suppress-reports.md)
- [The proxy answered with an empty 200](bug-proxy-empty-200.md)
- [The proxy passed a truncated block on as complete](bug-proxy-hides-truncated-block.md)
- [One client of the proxy ended all other clients' waits](bug-proxy-shared-connection-closed.md)
- [The proxy refused an offered upgrade, and had no body timeout](bug-proxy-upgrade-and-stalled-body.md)
- [In a quiet network, voters reject a block for a batch that no quorum holds](bug-quiet-network-rejects-honest-block.md)
- [Raw certificates kept nodes behind on slow uplinks](bug-raw-certificate-loop.md)
- [Open: raw certificates delay finality after a heal on slow uplinks](bug-raw-certificates-after-heal.md)
- [One failed read deleted the only copy of a finalized block](bug-read-error-deletes-block.md)
- [One failed read deleted an intact snapshot](bug-read-error-deletes-snapshot.md)
- [After one failed read in the replay, a sole member was never ready](bug-read-error-ends-replay.md)
- [One failed read flagged an intact directory](bug-read-error-sets-flag.md)
- [After one failed read, `backup` verified a copy that `restore` refused](bug-read-error-shortens-manifest.md)
- [One failed read truncated the intake log](bug-read-error-truncates-intake-log.md)
- [Readers of blocks and streams competed with a member's votes for its uplink](bug-readers-have-no-total-rate.md)
- [At a thread limit, one receipt request aborted a validator](bug-receipt-at-thread-limit.md)
- [`receipt` showed a seizure as a payment, replaced a valid receipt, and printed a password](bug-receipt-commands.md)
- [Waits for receipts behind the proxy got other requests refused](bug-receipt-waits-fill-connections.md)
- [A node that reconnected excluded healthy peers as "misbehaved"](bug-reconnected-node-excludes-peers.md)
- [A disaster recovery never ended if a node knew a handover newer than the backups](bug-recovery-behind-handover.md)
- [A redirect to a node that had just synced delayed a third node by two slots](bug-redirect-to-synced-node.md)
- [Open: a flooding member keeps payments refused, and cannot retire](bug-refusals-beside-flooding-member.md)
- [Refused settlements blocked a client's other payments](bug-refused-settlements-block-others.md)
- [A refused start changed another node's directory](bug-refused-start-changes-directory.md)
- [A refused start locked out the previous release](bug-refused-start-raises-format.md)
- [A node that had left and joined again could not restore its older backup](bug-rejoined-node-cannot-restore.md)
- [Relayed bytes had no rate limit](bug-relay-without-rate-limit.md)
- [SIGHUP killed a node that was restarting itself for a new index](bug-reload-kills-joining-node.md)
- [Scenarios that still exceed the lag limit](bug-remaining-lag-failures.md)
- [Removed nodes counted in the proof of a supersession](bug-removed-indexes-in-supersession.md)
- [A removed node that stayed an observer acknowledged nothing](bug-removed-node-as-observer.md)
- [A network that had shrunk kept the pool's rules for large networks](bug-removed-nodes-count-as-members.md)
- [A small network that has replaced many nodes stops excluding withholders](bug-removed-nodes-count-as-size.md)
- [Acknowledged payments were lost after a replaced change](bug-replaced-joiner-loses-payments.md)
- [A replaced process and a wiped node reversed finalized payments](bug-replaced-process-counts-as-intact.md)
- [A replaced process got its replacement refused](bug-replaced-process-displaces-replacement.md)
- [A request for a reported block did not repair its index or proof](bug-request-does-not-repair-index.md)
- [A rerun sent a refused row that had been paid singly since](bug-rerun-sends-refused-row.md)
- [Restarts of a different third in each slot exceed the lag limit](bug-restart-wait.md)
- [After an outage, a lone holder spread acknowledged payments too slowly](bug-restarted-holder-spreads-slowly.md)
- [Restarted peers let a replaced process sign beside its replacement](bug-restarted-peers-accept-replaced-process.md)
- [`restore` accepted a backup on which the node then refused to run](bug-restore-of-another-nodes-backup.md)
- [A test of a restore ended the live node](bug-restore-test-replaces-node.md)
- [A test of a restore ended a live node that had itself been restored](bug-restore-test-replaces-restored-node.md)
- [A resubmitted batch took seconds on a slow disk](bug-resubmitted-batch-exceeds-deadline.md)
- [A hung original that resumed ended its restored replacement](bug-resumed-original-displaces-restored-node.md)
- [Retired keys can forge history for a reader without a trusted checkpoint](bug-retired-keys-forge-history.md)
- [Retired keys could make a syncing node exit with 4](bug-retired-keys-stop-syncing-node.md)
- [Files below a gap were not adopted when they returned](bug-returned-files-below-gap.md)
- [A node that returned just after `accept-checkpoint` halted all nodes](bug-returning-node-halts-recovered-chain.md)
- [On pruned nodes, a reversed payroll counted as paid](bug-reversed-payroll-counts-as-paid.md)
- [Two checks took a node's role from genesis or from its start](bug-role-fixed-at-genesis-or-start.md)
- [Two rollbacks set no `data_loss` flag](bug-rollback-without-flag.md)
- [Restoring one node at a time, as the runbook said, lost history for good](bug-rolling-restore-loses-history.md)
- [A faulty node could get an honest root prover excluded](bug-root-prover-framed.md)
- [A session under a node's old keys counted for its new ones](bug-rotation-defeats-quorum-guard.md)
- [At a key rotation, nodes closed their connections with honest relays](bug-rotation-disconnects-relays.md)
- [An observer whose keys a pending change rotated in exited in a loop](bug-rotation-target-crash-loop.md)
- [A running node never repaired a corrupt key table while accounts were being created](bug-scrub-never-wraps.md)
- [The scrub skipped payment indexes and proofs](bug-scrub-skips-indexes-and-proofs.md)
- [A second change disconnected the first one's removed node](bug-second-change-disconnects-leaver.md)
- [A client's second URL could turn a decline into a success](bug-second-url-fakes-success.md)
- [A session outlived its data connections](bug-session-without-data-connections.md)
- [SIGTERM closed requests without an answer](bug-sigterm-cuts-requests.md)
- [A silent data connection was replaced after up to 31 s](bug-silent-data-connection.md)
- [Faults that a node showed late or never](bug-silent-reload-and-late-refusals.md)
- [Under tolerated skew, acknowledged payments expired](bug-skew-expires-acknowledged-payment.md)
- [An intact node waited for peers instead of replaying its own blocks](bug-skipped-replay-never-retried.md)
- [Nodes on slow uplinks catch up late (partly open)](bug-slow-catch-up.md)
- [When fsyncs slowed down to 2 s, finality fell 6 to 9 slots behind](bug-slow-fsync-onset-stalls-finality.md)
- [Slow fsyncs froze finality while the head advanced](bug-slow-fsyncs-freeze-finality.md)
- [Refusals in an overload took up to 2.5 s](bug-slow-refusals-in-overload.md)
- [A slow upstream with an old state held a follower beside a good one](bug-slow-stale-upstream-holds-follower.md)
- [Honest blocks tripped the rule on omissions on slow uplinks](bug-slow-uplinks-trip-omission-rule.md)
- [Five small faults of the wallet commands](bug-small-faults-of-wallet-commands.md)
- [A slow, unmeasured node filled its sockets](bug-socket-backlog.md)
- [An upgraded node without peers stayed in `backfill`](bug-sole-member-backfills-for-ever.md)
- [A stale node refused an id that it had acknowledged](bug-stale-node-refuses-known-id.md)
- [An old terminal block exceeded the lag limit after an outage](bug-stale-terminal-block.md)
- [Open: the unfinalized chain grows in each slot of a stall](bug-stall-grows-unfinalized-chain.md)
- [A node with a stalled disk kept every new block in memory](bug-stalled-disk-exhausts-memory.md)
- [Stalled readers hung the proxy, and were never evicted on HTTP/2](bug-stalled-http2-readers.md)
- [A blocked signer was reported as signing](bug-stalled-signer-reports-signing.md)
- [The wait after a late start broke the recovery limit](bug-start-wait-delays-recovery.md)
- [One fsync after a start with fast clocks halted the chain (partly fixed)](bug-start-with-fast-clocks-halts-chain.md)
- [A state server could make its requester serve wrong differences](bug-state-difference-omits-reverted-balance.md)
- [An interrupted state download was never retried](bug-state-download-not-retried.md)
- [An intact node joined a conflicting chain by a state difference](bug-state-sync-joins-conflicting-chain.md)
- [A statement at a lagging node reported too low a height](bug-statement-height-falls.md)
- [The schema test accepted any 400 from the statement route](bug-statement-schema-test.md)
- [A statement from a node with a slow clock omitted the last block](bug-statement-slow-clock.md)
- [A statement with a time bound omitted payments during a backfill](bug-statement-time-bound.md)
- [Batches of statuses took a node far beyond its memory formula](bug-status-batches-exceed-memory.md)
- [Both clients took another payment's status for their own](bug-status-of-another-payment.md)
- [The stop check ignored an accepted change](bug-stop-check-ignores-accepted-change.md)
- [A node that was shutting down counted for a peer's stop check](bug-stopping-node-counts-for-stop-check.md)
- [A superseded process returned without a flag](bug-superseded-process-restarts.md)
- [A sync waited over a slot for batches that it did not request](bug-sync-waits-for-unrequested-batches.md)
- [A full terminal block dropped a payment in its expiry slot](bug-terminal-block-drops-payment.md)
- [Skew below 1 s halted the chain](bug-tolerated-skew-halts-chain.md)
- [A finalized top-up was refused as `insufficient_funds` at another node](bug-top-up-refused-at-another-node.md)
- [A torn proof failed `verify-data` for good](bug-torn-proof-stays.md)
- [A torn record hid the next single payment](bug-torn-record-hides-single-payment.md)
- [Small wallets were refused beside a treasury](bug-treasury-outranks-small-wallets.md)
- [A file that ended inside a quoted amount was read with the shortened amount](bug-truncated-quoted-amount.md)
- [`scripts/test` had never finished on 2 cores](bug-two-cores-unverified.md)
- [Two regions acknowledged payments over the limit of accounts](bug-two-regions-exceed-max-accounts.md)
- [TypeScript refused valid receipts beside a member with opposite keys](bug-typescript-sums-raw-signatures.md)
- [An underfunded transaction of a busy account got 503 instead of 422](bug-underfunded-transaction-gets-503.md)
- [An undetected restore can reverse finalized payments](bug-undetected-restore.md)
- [Mistyped operator keys prevented every later change](bug-unproven-operator-keys.md)
- [An unquoted comma shifted the amount of a payroll or a balance](bug-unquoted-comma-shifts-amount.md)
- [A download waited for the backlog of an unreachable peer](bug-unreachable-peer-delays-download.md)
- [An unready node served an empty trusted checkpoint](bug-unready-node-serves-empty-checkpoint.md)
- [Four defaults of the command line and the clients were unsafe](bug-unsafe-client-defaults.md)
- [A backup update exited with 0 although an old block was damaged](bug-update-ignores-damaged-blocks.md)
- [A backup update during a commit was refused as "another history"](bug-update-refused-during-commit.md)
- [After a disaster recovery, the updates of every new backup failed](bug-update-refuses-reversed-keys.md)
- [`verify-data` and `backup` passed a directory that cannot restore its chain](bug-verification-passes-unusable-directory.md)
- [A wait outlasted its limit while the node caught up](bug-wait-outlasts-quorum.md)
- [Idle waits from two addresses excluded all other clients](bug-waits-exclude-other-clients.md)
- [watermarks export overwrote a merged file, and refused a node's own directory](bug-watermarks-export.md)
- [`webhook.ts` logged its receiver's password, and never delivered](bug-webhook-logs-password.md)
- [Open: a wiped node recovers slowly after many changes of all members](bug-wiped-node-behind-many-handovers.md)
- [A withdrawn joiner's answers counted for the next node at its index](bug-withdrawn-joiner-answers.md)
- [A large host kept delegating its votes to withholders](bug-withheld-leaves.md)
- [Open: a faulty node can force rounds onto their fallbacks](bug-withholder-keeps-its-duties.md)
- [In a large network, withholders kept their leaves, relays and turns](bug-withholders-keep-leaves-and-relays.md)
- [`writeLane` paid a draft's rows, and confirmed the caller's](bug-writer-confirms-other-rows-than-draft.md)
- [A wrong accounts file did not stop a node that had a snapshot](bug-wrong-accounts-file-accepted.md)
- [One start with a wrong key file flags an intact directory](bug-wrong-key-file-flags-directory.md)
- [A follower was ready below a height that it had answered](followers.md#readiness-after-a-rollback)
- [Followers starved a validator's uplink](followers.md#followers-and-the-uplink)
- [A sync without proofs held all its blocks in memory](chain-sync.md#a-sync-without-proofs)
- [An uplink that was full from the start was never measured](catch-up-on-slow-links.md#the-only-holder-after-an-outage)
