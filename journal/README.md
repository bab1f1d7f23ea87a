# Journal

One entry for each design decision: the problem, the options with their figures, and what failed.
[Bugs](bugs.md) have their own index.

## Protocol

- [protocol-family](protocol-family.md): why 3SF-mini cannot keep the promises.
- [proposers-and-split-votes](proposers-and-split-votes.md): backup proposers, and recovery from split votes.
- [pre-vote](pre-vote.md): agreeing on the block before the vote, and demoting liars.
- [starved-nodes](starved-nodes.md): a feedback loop in certificate pulls, and slots lost for lack of CPU.
- [status-scaling](status-scaling.md): what all-to-all statuses cost up to 4,096 nodes.
- [recovery-rule](recovery-rule.md): a fork in R7 on seven nodes, and the rule that replaced it.
- [data-loss-and-backups](data-loss-and-backups.md): detecting restores, and copying a running node.
- [first-day-fork](first-day-fork.md): why empty disks may never start a chain by themselves.
- [validator-set-changes](validator-set-changes.md): epochs, six refuted drafts, and keeping the version 1 formats.
- [viable-sets](viable-sets.md): refusing a validator set that could never finalize, and why not as a validity rule.
- [certificate-limits](certificate-limits.md): what one member could do with a certificate, and why a limit alone would stall.
- [boot-id-guard](boot-id-guard.md): which of two processes with one identity exits.
- [leases-with-floors](leases-with-floors.md): why no two processes of a node sign in conflict, without any clock.
- [replica-structure](replica-structure.md): vote rounds, the pacer and the control plane as parts of the replica.
- [digests](digests.md): rows of collectors for pre-votes and lock reports, and silent hosts after a cut.
- [stored-lock-and-activation-models](stored-lock-and-activation-models.md): models of the stored lock, on the real storage code, and of the activation of a version; two faults found.
- [protocol-versions](protocol-versions.md): one version for rules, wire and data, and when it is activated.
- [slow-disks](slow-disks.md): why a group commit cannot fix fsyncs of 2 s, and the saved lock as a watermark.
- [catch-up-on-slow-links](catch-up-on-slow-links.md): why a node outside the quorum caught up late, and the open causes by seed.
- [pacemaker](pacemaker.md): why rounds that advance by progress do not keep the lag limit.

## Aggregation

- [aggregation-cost](aggregation-cost.md): how proving cost scales with votes, fan-in and depth.
- [aggregation-planner](aggregation-planner.md): the planner's objective, and who builds the root.
- [aggregation-alternatives](aggregation-alternatives.md): certificate sizes, backups and tree shapes, compared.
- [early-proving](early-proving.md): proving leaves before their release, and what each overlap gains.
- [regions](regions.md): measuring regions, and keeping merges and relays inside them.
- [large-networks](large-networks.md): from 10.9 to 7.5 s at 65,536 validators, and bounding the fallbacks of a cut.
- [million-validators](million-validators.md): the planner's cost, and what limits 262,144 and 1,048,576 validators.
- [raw-vote-preemption](raw-vote-preemption.md): why equivocators made a working tree look broken.
- [aggregation-fallbacks](aggregation-fallbacks.md): four ways in which a fallback made a slot worse.
- [subscriptions](subscriptions.md): how every counted piece reaches every honest node, whatever provers and relays do.
- [redundant-jobs](redundant-jobs.md): two provers for each job, and why that is off by default.
- [planning-by-bytes](planning-by-bytes.md): plans, relay trees and timeouts on slow uplinks.
- [slot-critical-path](slot-critical-path.md): the time of a slot outside proving: signing, broadcasts and verification.
- [waits-at-a-cut](waits-at-a-cut.md): where the rounds of a large network wait after 30% of stake is cut off.
- [load-failure-baselines](load-failure-baselines.md): reproducing the three load failures with flat aggregators.

## Payments, chain and storage

- [payment-pool](payment-pool.md): named batches, sealing and admission.
- [pool-state-machine](pool-state-machine.md): one owner for the pool, what that deleted, and which deletions failed.
- [lost-acknowledged-payments](lost-acknowledged-payments.md): resubmissions, leaving nodes and changes of the set.
- [payment-relays](payment-relays.md): relays against hubs, and surveys in place of receipts.
- [fairness-by-balance](fairness-by-balance.md): sharing block space, ids and new accounts.
- [replicated-acknowledgements](replicated-acknowledgements.md): exact and sampled receipts, and why holders write to disk.
- [batch-flow-control](batch-flow-control.md): hash-chained batches, the send window, fair blocks, floods and omissions.
- [overload-control](overload-control.md): the adaptive block limit, thread priorities, and measured capacity.
- [payment-signatures](payment-signatures.md): Ed25519 without AVX-512 IFMA, and pacing admission when CPU is short.
- [memory-bounds](memory-bounds.md): state limits as admission rules, and one budget for buffers.
- [ledger-state](ledger-state.md): a persistent balance tree with lazy hashes.
- [parallel-execution](parallel-execution.md): executing and storing large blocks, and the highest rate that holds.
- [fork-import](fork-import.md): importing blocks and long forks.
- [chain-sync](chain-sync.md): sync, snapshots and repair.
- [catch-up](catch-up.md): striped downloads, states served from memory, and what limited a returning node.
- [state-difference](state-difference.md): voting before the missed blocks arrive, against executing them, and syncing nodes that serve each other.
- [block-storage](block-storage.md): one file for each block, written once.
- [payment-index](payment-index.md): an index inside each block file, against an LSM tree.
- [admission-extraction](admission-extraction.md): admission as a part with private state.
- [retries-without-broadcast](retries-without-broadcast.md): acknowledging a retry by the batch that already holds it.
- [block-limit-under-overload](block-limit-under-overload.md): a block limit that follows execution, grants and outages.
- [payments-yield-to-consensus](payments-yield-to-consensus.md): signature checks that yield to the prover and the verifiers.
- [acknowledgement-limits](acknowledgement-limits.md): which acknowledged payments can still expire, and which limits stay inexact.
- [ifma-verifier](ifma-verifier.md): a batch verifier of twice the speed, and why it is not shipped.
- [limits-of-restores](limits-of-restores.md): what no program can tell about a restored directory.
- [transactions](transactions.md): entries that identify themselves, one table of records, and what the design missed.
- [transactions-in-the-pool](transactions-in-the-pool.md): one unit for payments and transactions, and where it met the pool's rules.
- [missing-batches](missing-batches.md): blocks that name payments which voters lack.
- [distributors](distributors.md): why the block after a cut was validated late, and who serves its missing batches.
- [pool-thread-many-origins](pool-thread-many-origins.md): cheaper passes over thousands of tiny batches.
- [relayed-batches](relayed-batches.md): the cost of seals, larger verification groups, and the shares of relays.
- [false-omissions](false-omissions.md): one rule for omitted payments that honest proposers seldom trip, and the rules that lost.
- [lossy-relay-trees](lossy-relay-trees.md): what trees that lose batches cost, and each remedy's gain.
- [overload-on-uneven-machines](overload-on-uneven-machines.md): admission that follows the slowest member, against a bound on its lag.
- [lagging-nodes](lagging-nodes.md): where a slow node's core went, and why a certified block needs no signature checks.
- [heavy-load-groups](heavy-load-groups.md): larger batches and groups of signatures under a heavy load.
- [invalid-signature-search](invalid-signature-search.md): locating invalid signatures in a group.
- [payment-cpu](payment-cpu.md): the CPU time of a batched payment, and why fat LTO was rejected.
- [account-index-growth](account-index-growth.md): growing the index of accounts by shards, without a pause.
- [history-encoding](history-encoding.md): account indexes in blocks, the intake log and snapshots.
- [old-look-ups](old-look-ups.md): the status of an old id without opening each block.
- [incremental-backups](incremental-backups.md): updating a backup with only what is new.
- [followers](followers.md): followers over HTTP, the default of `serve_sync`, and what a tester found.
- [archives](archives.md): self-contained files that end with a proof; why keys are in full and snapshots are left out.
- [failed-reads](failed-reads.md): why only bytes that were read can be corrupt, and the sweep of every read.
- [pruning-waits-for-archives](pruning-waits-for-archives.md): what counts as archived, and why the stop check ignores history.
- [rollbacks-after-review](rollbacks-after-review.md): three unflagged rollbacks, and the designs that could detect them.

## Node and clients

- [shared-core](shared-core.md): one core under the node and the simulator, the signer, and Byzantine behavior as interceptors.
- [transport](transport.md): connections, stall detection, fault injection, and 999 peers at once.
- [wide-area-transport](wide-area-transport.md): TCP with BBR against QUIC, under delay and loss.
- [upload-scheduler](upload-scheduler.md): one send queue at a measured rate, its false detections, and catch-up over slow links.
- [back-pressure](back-pressure.md): measuring the uplink from blocked sockets, false detections on shaped links, and the slowest possible link.
- [node-start-up](node-start-up.md): start-up time with 65,536 validators, and with 20 million wallets.
- [http-server](http-server.md): limits and the cost of a request.
- [waits-and-proxies](waits-and-proxies.md): 50,000 waits behind a proxy, and abuse of the API.
- [acknowledgement-latency](acknowledgement-latency.md): the stages of an acknowledgement, and the CPU budget of the intake threads.
- [block-json-and-event-streams](block-json-and-event-streams.md): rendering a block for thousands of streams.
- [clients-and-genesis-input](clients-and-genesis-input.md): client errors and balance files.
- [payrolls](payrolls.md): paying a row once from any file, ambiguous commas, mistyped ids and overwritten files.
- [hedged-requests](hedged-requests.md): when a client asks a second node, and what merchants of single wallets see.
- [stale-answers](stale-answers.md): stale nodes, forks under a follower, and other silent wrong answers.
- [client-batching](client-batching.md): 10,000 settlements, linear event parsing, and curves in TypeScript.
- [receipt-serving](receipt-serving.md): receipts that do not rehash their block, and their threads.
- [account-index](account-index.md): the index behind statements.
- [statement-bounds](statement-bounds.md): statements whose upper bound has just passed.
- [client-failover](client-failover.md): random failover, a shared backoff and a budget for hedged requests.
- [one-health-signal](one-health-signal.md): one rule behind every signal that an operator waits for.
- [stop-check](stop-check.md): checks before a stop or a change that look at sessions.
- [audit-log-by-default](audit-log-by-default.md): rollback detection without a setting.
- [coded-datagrams](coded-datagrams.md): six transports under loss, and why TCP stays beside coded datagrams.
- [address-records](address-records.md): signed address records, pulled only for members without a session.
- [packets-of-a-large-fleet](packets-of-a-large-fleet.md): what one node of 1,000 sends, and each cut.
- [late-control-traffic](late-control-traffic.md): control traffic that shrinks when nodes are late, and a leaf's slowest host.
- [times-of-interfaces](times-of-interfaces.md): the time of each route and command, and the two worst gaps.
- [balances-and-key-commands](balances-and-key-commands.md): which state an export trusts; hung commands and their output.
- [api-tls](api-tls.md): TLS in the node, and its memory and stalls.
- [payrolls-on-lanes](payrolls-on-lanes.md): a lane in place of the payroll's log, and signing hours apart.
- [defaults-of-trust](defaults-of-trust.md): what the wallet commands believe of a node, and what no default can check.
- [request-and-packet-costs](request-and-packet-costs.md): the most memory and CPU time of each route and packet, and what is charged.

## Testing

- [model-check](model-check.md): exploring R1 to R7 with their messages.
- [simulator-cpu](simulator-cpu.md): shared cores in virtual time, and the error against real runs.
- [simulator-findings](simulator-findings.md): what random simulation found.
- [field-reports](field-reports.md): 34 failures of other networks, and the test or reason for each.
- [dependency-audit](dependency-audit.md): the code read against its dependencies and failure paths.
- [aggregation-audit](aggregation-audit.md): what a Byzantine node could do to aggregation, and a review of the black-box checks and the manual.
- [relay-authentication](relay-authentication.md): origin signatures on relayed packets, and their cost.
- [history-checker](history-checker.md): what counts as healthy, and as evidence.
- [black-box-audit](black-box-audit.md): checking replication, stale reads, memory, restores and set changes from outside, and what that found.
- [black-box-runs](black-box-runs.md): the black-box checker on 16 nodes and several machines, under power loss, and its earlier runs.
- [strict-checks](strict-checks.md): exemptions that a short fault cannot abuse, and the check of acknowledged payments.
- [safety-review](safety-review.md): a model's review of the safety code and of the changed tests.
- [safety-review-2](safety-review-2.md): the second such review: a double vote, a blocked certificate and a dropped batch.
- [fault-search](fault-search.md): searching for the faults with the highest lag.
- [load-generator](load-generator.md): offering and timing 90,000 payments a second.
- [change-workflow](change-workflow.md): how operators, receipts and scenarios handle a change of the validator set.
- [joiners-and-observers](joiners-and-observers.md): when a directory gets its index, and health without a quorum.
- [deployment](deployment.md): why a node is not finalizing, secret mounts, signals and alerts.
- [separate-machines](separate-machines.md): one scenario file on many machines, without a control channel.
- [fault-runs](fault-runs.md): the fault runs on real processes, and the causes of those that failed.
- [final-runs](final-runs.md): what real processes showed after the pre-vote, the mempool and epochs.
- [scenario-series](scenario-series.md): the scenario files and sweeps on one commit, with the missed targets and failing seeds.
- [first-release-figures](first-release-figures.md): the measurements of the first release.
- [upgrade-check](upgrade-check.md): a network of the released version, upgraded with its history and its clients.
- [first-working-commit](first-working-commit.md): the reference for later measurements.
- [where-the-time-goes](where-the-time-goes.md): each phase of a slot on separate machines, against the hardware's limit.
- [lease-model](lease-model.md): searching the shipped lease code for conflicting signatures.
- [lease-tests](lease-tests.md): model-run tests of the leases on real processes: no fork, one halt and one wrong diagnosis.
- [runbook-tests](runbook-tests.md): the runbook followed by a model on slow links: status failover, payroll paths, and acceptance beside an unready node.
- [review-watermarks-digests-datagrams](review-watermarks-digests-datagrams.md): a model's review of three mechanisms, and of changed tests.
- [real-fleets](real-fleets.md): 256 real nodes through a cut, and two failed runs of 1,000.
- [fleet-profile](fleet-profile.md): where real nodes of a large network spend their time, and 1,000 of them through a cut.
- [limits-on-many-machines](limits-on-many-machines.md): where the time goes on 140 and 280 nodes under faults and at the national load, and what stands in the way.
- [network-scale](network-scale.md): one value for a network's size, which tests can force.
- [censor-check](censor-check.md): the rule on omissions against colluding censors on 40 processes.
- [review-omissions](review-omissions.md): a model's search for honest blocks that trip the rule on omissions.
- [review-overload](review-overload.md): a model's review of the members' windows, skipped signature checks and quick refusals.
- [review-overload-fixes](review-overload-fixes.md): a model's review of that review's fixes, and a flooder's backlog.
- [review-aggregation](review-aggregation.md): a model's review of absences, demotions and the waits at a cut.
- [review-answers](review-answers.md): a model's review of the libraries' cross-check, the genesis route and the lock's duplicate.
- [fault-tests-of-followers-and-archives](fault-tests-of-followers-and-archives.md): model-run tests with lying upstreams and archives; no wrong answer, but four ways to exhaust memory or time.
- [address-records-under-faults](address-records-under-faults.md): two moved nodes healed after a minute, and a record with a wrong clock was never replaced.
- [nondeterministic-tests](nondeterministic-tests.md): the causes of tests that failed now and then, with runs under freezes and slow fsyncs.
- [review-of-changed-tests](review-of-changed-tests.md): which replaced tests are as strict, and two new ones that hung on a slow start.
- [national-load](national-load.md): 100 million wallets at 100,000 payments a second, and what limited the overload.
- [national-load-second-run](national-load-second-run.md): that load again, on starved and on steady machines.
- [black-box-checks](black-box-checks.md): the exact condition of each check of the promises.
- [operations-checklist](operations-checklist.md): the test of each case of upgrades, addresses, followers and archives.
- [tests-of-cheaper-paths](tests-of-cheaper-paths.md): model-run fault tests of the pool's store, early execution and mixed builds.
- [reproduction-scripts](reproduction-scripts.md): 143 scripts of earlier bugs on this release, and why 22 needed adapting or no longer apply.
- [earlier-figures](earlier-figures.md): scenarios and benchmarks that were last measured on earlier code.
- [fault-tests-of-lanes-and-history](fault-tests-of-lanes-and-history.md): model-run fault tests of lanes, backups and lossy links; three ways to pay again.
- [history-upgrade-tests](history-upgrade-tests.md): model-run tests of history, backups, upgrades and TLS, which found two data losses.
- [transaction-tests](transaction-tests.md): model-run tests of transactions and payrolls under faults.
- [simulated-forks](simulated-forks.md): making the simulator find forks.
- [simulator-speed](simulator-speed.md): parallel shards, weighted nodes, and a double charge.
- [design-review](design-review.md): each item of the design review of 353a9c9, and whether it was done.
- [ci-time](ci-time.md): CI in two concurrent phases, and keeping real-time tests from starving.
- [promise-audit](promise-audit.md): where the manual promised less than the customer asked.
- [operators-in-the-simulator](operators-in-the-simulator.md): rotations, replaced changes and stop checks in 5,000 seeds.
- [untraced-observations](untraced-observations.md): two observations that suggested lost payments, and what they were.
- [open-small-faults](open-small-faults.md): causes and fixes to try for reloads, the API's description, the proxy and the dashboard.
- Reviews of the fixes since 0.2.0: [failed reads](review-failed-reads.md), [backups](review-backups.md), [money commands](review-money-commands.md),
  [changes](review-changes-and-stop-checks.md), [limits](review-limits.md), [clocks](review-clocks.md), [followers](review-followers.md), and [the fixes that those caused](review-late-fixes.md).
- [changes-in-0.1](changes-in-0.1.md): what the first four versions added, changed and fixed.
