# The design review of 353a9c9, and what became of each item

A model reviewed the structure, the dependencies, the manual and CI of commit 353a9c9. Another model compared each item with
commit cb8c2c2, by reading and searching the code. 
An item marked "Deferred" changes nothing that a user can see, or is documentation. It was ranked below the stalls, the large
networks and the features, and then the code was frozen for the final checks. No attempt at it failed.

## Faults

| Item | State | Where |
|---|---|---|
| A payroll with corrected amounts is paid again | Done | [Fixed](bug-corrected-payroll-is-paid-twice.md), and then replaced by [lanes](payrolls-on-lanes.md) |
| Rollback detection needs a setting that nothing generates | Done | [The audit log by default](audit-log-by-default.md); `LogsDirectory=` in `deploy/slotfin.service` |
| Credentials without a scheme are sent over HTTP | Done in both clients | [Unsafe defaults](bug-unsafe-client-defaults.md) |
| A mistyped `audit_log` truncates another file | Done | `a_file_with_other_content_is_refused_and_unchanged` |
| `receipt verify` accepts an earlier order's receipt | Done: `--to` and `--amount` need `--reference` | [Unsafe defaults](bug-unsafe-client-defaults.md) says why the command without them stays |

## Structure

| Item | State | Where, or why not |
|---|---|---|
| One table of failover cases for both clients | Done | `clients/failover-cases.json` |
| The Rust and Python checkers share their bad histories | **Not done** | Deferred. It needs one format of histories, and a reader for it in each checker's tests. |
| One table of peers, one quorum query, and one phase enum that issues permits | Done | `PeerSessions`, `Phase` and `SigningPermit` in `consensus/src/lease`; [leases](leases-with-floors.md). `Readiness` has 7 fields instead of 17. |
| Types for boot ids, lease ids and nonces | Done | `BootId` and `Nonce`. A lease is identified by a `Generation`. |
| No `Slot(u64::MAX)` for "cannot sign" | **Partly** | `Readiness` holds a `Result`, but a status still has that value as `first_duty_slot`. Deferred. An `Option` that keeps the encoding would remove it. |
| The model runs the node's own transitions | Done | [The lease model](lease-model.md) |
| One start-up sequence, and two simulated processes with one key | Done | `core/src/startup.rs`; [simulated forks](simulated-forks.md) |
| A vote round, a pacer and a control plane out of `Replica` | Done, with identical reports for 200 seeds | [The replica's structure](replica-structure.md). `SlotDuties`, `late_rounds.rs` and the three broadcasts are gone. `Replica` still has 30 fields, and 10 files outside the tests name `hop_ms`. |
| Admission out of `Pool` | Done, with identical reports for 200 seeds | [Admission](admission-extraction.md). Later features have raised `Pool` from 31 fields to 37. |
| The upload scheduler in its own crate | Done | `crates/egress` (90a82817); `network` no longer depends on `core`. No comparison of simulator reports is recorded for this step. |
| A version that an epoch activates, and a negotiated range | Done | [Protocol versions](protocol-versions.md) |
| An enum of transactions, and no size arithmetic outside the codec | Replaced | A transaction is a list of 156-byte entries, so that [no format or limit exists twice](transactions.md#a-transaction-as-entries). Ten files therefore still use `Payment::ENCODED_BYTES`. |
| An offline `slotfin migrate` | **Not done** | A conversion would [rewrite years of history at an upgrade](history-encoding.md#code-for-earlier-releases), so old files are read in place. |
| The branches for earlier releases in one tested module | **Partly** | `storage/src/legacy` has three file formats, tested on directories of all four releases. Older forms of current records take a few lines each, and so [stay beside them](history-encoding.md#code-for-earlier-releases). `stored_proofs.rs` and `receipt_shrinking.rs` also remain, because old directories and receipts must still work. Moving those two is deferred; each would need such a module in its own crate. |
| Delete what only keeps old programs running | Done for the payroll's markers and log | `sidecar_files.rs` is gone (fbe473f4). `pay/earlier_release.rs` only refuses old commands and files, which would [be paid again](payrolls-on-lanes.md#the-earlier-release). |
| Guard, watermarks and keys behind one fallible interface | **Not done** | Its purpose was a remote signer, which was left out of this release in favor of [`key_command`](balances-and-key-commands.md). `SigningKeys` still cannot fail, `signing_keys.rs` still exits, and `NodeSecrets` has both kinds of keys. It first needs a decision on whether [early proving](early-proving.md) moves with the keys. |
| A payroll library with a mandatory id | Done, with a lane in place of a log | [Payrolls on lanes](payrolls-on-lanes.md). `commands/pay` has 541 lines instead of 2,600. The markers, row matching, 12-hour rule and override flags are gone. |

## Smaller items

| Item | State | Where, or why not |
|---|---|---|
| No test tools in the production binary | Done | The default feature `test-tools`; [installation](../docs/operations.md) uses `--no-default-features` |
| No import cycle in `api` | Done (e037fa7c), and **since undone** | Followers (09af63e1) made `state.rs` import `routes::SyncQueues`, and the routes import the state. Moving that type into a module below `state.rs` would end the cycle; it was found after the code was frozen. No check prevents another. |
| Fewer constants | **Not done** | Deferred. `mempool` has 156 instead of 137. Each would have to be derived from another, or merged with it. |
| One `MAX_LAG_SLOTS` | **Not done** | Deferred. `chain/catch_up.rs`, `mempool/port.rs`, `mempool/validity.rs` and the dashboard each define it as 3. The Rust files could share one constant in `types`. |
| Strict CSV quoting in place of `genesis/ambiguity.rs` | **Not done** | A row with an unquoted comma can be well-formed CSV, and [refusing all such rows](bug-unquoted-comma-shifts-amount.md) refused ordinary exports; that was built and reverted. |
| Rename `Debts`, `Survey`, `Sweep` and `place_payment` | Done | [The new names](admission-extraction.md) |
| One meaning each for `Grant` and `Marker` | Done | The scheduler's grant is a write permit, and the payroll's markers are gone. |

## Dependencies

| Item | State | Where |
|---|---|---|
| Pin fjall, hyper and h2 | Done | `=3.1.14`, `=1.13.1` and `=0.4.21` in `Cargo.toml` |
| Prune the index with `Verdict::Remove` | Done | `account-index/src/pruning.rs` |
| Fsync the directory of an output file | Done, for every command | [Directory entries](bug-unsafe-client-defaults.md#directory-entries) |
| Load BBR at boot | Done | `deploy/modules-load.conf`, and a step of the installation |
| Refuse nonexistent and ambiguous local times | Done | `parse_time` in `commands/statement.rs` |
| reqwest and rustls | No action was needed | |

## Documentation

| Item | State | Where, or why not |
|---|---|---|
| 25,000 words, later set to 30,000 with the new features | **Missed** | `docs/` has about 32,000, or 36,000 with the README and the changelog; it had 42,000 before those features. The runbook, the protocol and the API are the longest pages. Another 2,000 words of `docs/` would have to go. |
| Known issues out of the README, grouped by cause | Done | The README has about 500 words; [known issues](../README.md#known-issues) |
| A workaround for each known issue | **Not done** | Deferred. Few rows name one. It needs a tested workaround for each row, or the statement that none exists. |
| A changelog of versions and upgrade steps, with the fixes in the journal | Done | [The changelog](../CHANGELOG.md), and [the changes in 0.1](changes-in-0.1.md) |
| Run histories out of the manual | Done | [Black-box runs](black-box-runs.md), [earlier figures](earlier-figures.md). The performance page keeps its comparisons with the last release. |
| A purpose, a state diagram and an example for R7 and R9 | **Partly** | L1 to L6 replace R7. Each states its purpose, and L1 to L5 have examples. Their diagram was removed to shorten the page (cb00ca2d). R9 has a purpose, and no example. |
| R16 to R20 beside those rules | **Not done** | R19 is deleted, and the others stay in [epochs](../docs/epochs.md), which the protocol page links. Deferred. They would move with that page's terms. |
| A task page for payrolls; remarks on earlier releases only in upgrade notes | Done | [Payrolls](../docs/payrolls.md) |
| A tutorial and a glossary | Done | [Tutorial](../docs/tutorial.md), [glossary](../docs/glossary.md). Of the four requested terms it has *lane*, since it keeps only those that several pages use (0666070c). *Grant* is defined where it is used, and *roster* and the measured *hop* have left the manual. |
| Separate indexes of decisions and bugs | Done | [Decisions](README.md), [bugs](bugs.md) |

## CI

[The time of CI](ci-time.md) has the options and the figures.

| Item | State | Where |
|---|---|---|
| One nextest run, longest tests first, and the doctests | Done | `scripts/test`, `.config/nextest.toml` |
| Test groups in place of `reserve_cores`; two exclusive cores for the overload test | Done | The same |
| Rayon and the model check apart from real-time tests | Done | Half of the cores, at idle priority |
| One test for each scenario file; parallel seeds in `check_trigger` | Done | `scenario_files.rs`, `liveness/harness.rs` |
| Concurrent Clippy, lint and builds | Done | `scripts/run-stages` |
| Start the outside suites when the release binary exists | Rejected | They would run beside compilers, and the Rust tests outlast them anyway. |
| Concurrent Node.js versions; a cached build of the OpenAPI client | Done | `clients/typescript/run.sh`; a target directory that is kept |
