# The runbook, followed by an independent tester

These tests are model-run, by a model that wrote none of the code. No confirmed payment was lost or changed. Three faults
showed, each a second route to a bug that had just been fixed.

## Method

Real processes, set up by [operations](../docs/operations.md) with `keygen`, `genesis` and the generated configurations: four
nodes with four validators each, the `leanvm` profile and 2,000 wallets with uneven traffic. Each machine was a network
namespace and a directory. Its peer link had `tbf` at 10 Mbit/s each way. The kernel has no `netem`, and the fault file
needs devnet keys, so **no run had delay or loss**. Signals replaced `systemctl`, so the unit and logrotate did not run.

Each step waited only for `/health`, `/health/stop` or `slotfin status`. A client that shares no code with the project
recorded each terminal status with its height and block root. At the end it compared all of them on every node, and 400
balances with their sums. The host was overloaded throughout, so no time here is a benchmark.

The binary was a release build of c04dbe3. "Debug" means a debug build from shortly before that commit, with the leases.

## The procedures

One network with 4 s slots went through these steps, under 800 payments a second.

| Step | Time until the probe passed |
|---|---|
| Rolling restart of all four nodes | 3 to 7 s each |
| All four disks replaced in turn: empty; from a backup; from a copy with `mark-restored`; empty and without the audit log | 16, 20, 21 and 30 s |
| A move without `data_dir`, and one with it | 39 and 8 s |
| A node joins, and another gets an operator key | 68 s |
| A node leaves; a running node rotates its keys | |
| A move in epoch 3, with a checkpoint and without `data_dir` | 88 s |
| A restore in epoch 3 from a backup of epoch 0 | 103 s |

All 376,000 payments were finalized, and were equal on all four final nodes. The longest time without a new block was 7.1 s,
and 122 of 124 slots had one. A debug build of about db34396 repeated all steps at 200 payments a second: 31,900 payments,
none lost or changed, and at most 5.0 s without a block.

With 2 s slots and 100 payments a second, these also lost nothing (one run each):

- **Most disks are lost.** Two of four disks at once, with their audit logs kept. The chain halted, all nodes showed one
  checkpoint, and one `accept-checkpoint` resumed it.
- **A lost key.** The other three rotated it, and a new machine voted without an edit of their `network.peers`.
- **All four nodes rotate in one change** (debug), and two then restart before any `network.peers` is edited.

## Faults

| | Trigger and effect | Cause | Runs, and the control |
|--:|---|---|---|
| 1 | With a second node in `SLOTFIN_NODES`, `slotfin status` exits with 0 for a node that has just been wiped, and whose `/health` is 503. Every step that waits for it passes at once. | The request fails over, and the other node answers. | 2 of 2, one of them debug. With one URL it exits with 1. |
| 2 | A payroll with every amount corrected is paid twice, with exit code 0, if the file is named through `..` or a linked directory, if `--repeat` is left out the second time, or if the state directory is new. | An earlier run counted only with an equal path string and name, in the same state directory. | 2 of 2; the linked directory 1 of 1. The plain and the absolute path are refused. |
| 3 | The next set is one member and three joining nodes. Two of those lack a session with each other, and the third is connected but has a wrong clock. The three ready nodes accept, and no block follows in 10 slots. | `change accept` counts the stake of every connected node, ready or not. | 3 of 3, one of them debug. With the session, 10 blocks in 10 slots. |

db34396 fixes the second: on a debug build with it, 15 of 17 variants pay once. The other two are new payrolls by the
[manual](../docs/payrolls.md): another path, and a new `--repeat` name.

b0a652b fixes the first, and e858eb3 the third if the operators pass on one file; with separate copies it is still open. Each
script passed once on a debug build with those fixes: `slotfin status` exits with 1, and the second joining node's `accept` refuses.

Smaller findings, at c04dbe3. They were reported with the faults, and their corrections were not tested:

- A node that is itself cut off answers 503 on `/health/stop` while the others finalize. The first step of a restore, a move
  and an upgrade thus never passes on such a node, and the runbook does not say what to do.
- `change accept` 0.1 s after a `submit` at another node fails with "not pending" (debug). Its wait of 10 s does not cover that check.
- Only `propose` checks an operator key's proof. The change file has none, so `approve` signs a file whose key was edited.
- A move without `data_dir` replaces a disk, but its first step does not ask for `/health` on the other nodes.
- The tester had to guess whether a restore keeps `audit_log` (both work), and where a new key file goes.

## Attempts that found nothing

| Mechanism | Attempt | Result |
|---|---|---|
| `/health` | Poll every 5 ms after a wipe or a restore, kill at the first 200, and count the stored payments. | 47,000 of 47,000, three times |
| Stop check | Kill or wipe a peer, start it, and kill the node at its first 200 (debug). | The chain continued in 6 of 6. The longest gap was 3 slots. |
| | The same while the peer syncs about 20 MB. | 200 after 13 s, and the chain continued. |
| | Block a peer's fsyncs. | 200 for two more slots, then 503. |
| Audit log (debug) | Copy older files over `data_dir`, with a log that is whole, rotated, torn with zeros, or deleted and reopened. | The flag was set in 4 of 4. |
| | Name the key file, genesis, the accounts, the configuration, a CSV, a directory, a lock or a watermark file as the log. | Refused, and unchanged. |
| | Start a new genesis beside the old chain's logs. | It starts. |
| Exit code 3 (debug) | Run `verify-data`, `backup`, both `watermarks` commands and `accept-checkpoint genesis` on the marked directory. | The start still exits with 3, and works after `mark-restored`. |
| Operator keys | Another key's proof, a secret file, a node's public file, plain hex, one key for two nodes. | Refused. A byte order mark works. |
| Payroll | Repeat the refused command, run `--dry-run` first, replace the inode, use a pipe, delete the marker, kill the first run. | Paid once. |
| Failover | 12 loops of `pay --wait` on all four nodes, while one is paused, killed, wiped, cut off or stopped. | 211 of 211 paid once, with exit code 0. The slowest took 6.2 s. |

The TypeScript client was not tested, and neither was a full volume for the audit log.

## Runs that showed nothing

- With 2 s slots and a link of 4 Mbit/s, a wiped node took about 110 s to come near the tip, and was not live after 150 s. The stop
  check rightly stayed at 503. That link is probably too slow for the proofs alone, so the run was repeated at 10 Mbit/s.
- The first control of fault 3 had only 6 blocks in 10 slots, with seven nodes, 2 s slots and 10 Mbit/s. It had 10 without the
  limit. The link and the overloaded host were not told apart.

## The scripts of the known bugs

Twelve scripts of the bugs that were open at 353a9c9 and one of a fork ran again, on c04dbe3 or where noted on a debug
build with a173b08. Each exits with 0.

| Bug | Evidence that the trigger fired |
|---|---|
| `/health` precedes the backfill | Four disks were replaced, and each node keeps 300,001 of 300,001 payments. |
| A corrected payroll | It is refused with exit code 1. |
| A spent top-up is refused (with a173b08) | 0 of 24 are refused. At c04dbe3, 10 of 24 were. |
| An exhausted allowance (with a173b08) | 429 with `Retry-After: 4091` and the right parameter |
| A superseded directory restarts | Its restart exits with 3, and it has the flag. |
| A removed founder as an observer | The members restart with that entry. |
| Joining nodes without sessions | `accept` refuses, and names them. |
| Two moved nodes | The check is 503 and names the pair. A stop in spite of it halts the chain. |
| A refused start raises the format | The start is refused, and 51dd9d3 opens the directory. |
| Unproven operator keys | `propose` refuses the mistyped key's proof. |
| Status batches | 188 MiB against 394, with 34,369 answers 429 and 929 answers 200 |
| A proposed observer's statements | 200 after the proposal |
| A replaced directory beside a wiped node | The chain halts, and the payment stays finalized. |

Two of them are adapted copies. The original for the moved nodes still exits with 1, because it applies the runbook's former
check. The original for operator keys passes only because `propose` no longer takes hex. The script for joining nodes ran
unchanged on the debug build, and with 2 retries instead of 30 on the release build.

## The manual of 0.2.0, with transactions and followers

A second model-run pass, from `README.md` and `docs/` alone. No confirmed payment was lost, repeated or misreported. One fault
showed: [a follower could deadlock at a new epoch](bug-follower-deadlocks-at-new-epoch.md).

### Conditions

Release builds as real processes on loopback: four or five nodes of two validators, the `reference` profile, and 200 wallets with Zipf
traffic. Up to four networks shared four cores of an overloaded host, so no time is a benchmark. Each step waited only for a
documented probe. Signals replaced `systemctl`, and a move changed the directory and the port or the loopback address.

An independent client recorded each submission and terminal status, and read earlier statuses again at every running process
throughout. At the end it compared all blocks and statuses on each unpruned node and follower, and about 400 balances with a replay.
Each cell below is one run. "Mixed" means that each start drew 0ebc288 or the later build at random.

### Slow links

The kernel has no `netem`, so the nodes had devnet keys and a [fault file](../docs/network.md#fault-injection): uploads of 30 to
50 Mbit/s, and 40 to 50 ms each way, without loss. Slots took 4 s. The times are from a node's start to `/health`.

| Step | 0ebc288, 600 tx/s | 0ebc288, 2,000 tx/s | f70de08, 600 tx/s | Mixed with e080750, 600 tx/s |
|---|--:|--:|--:|--:|
| Restore from an updated backup | 3 s | 4 s | 7 s | 7 s |
| Empty disk | 4 s | 9 s | 7 s | 8 s |
| A copy with `mark-restored` | 3 s | 7 s | 4 s | 7 s |
| Move with `data_dir` | 4 s | 3 s | 3 s | 3 s |
| A node joins; then one leaves, and one rotates its keys while it runs | 8 s | 9 s | 9 s | 9 s |
| Restore in epoch 3 from a backup of epoch 0 | 8 s | 8 s | 8 s | 7 s |
| Move in epoch 3 without `data_dir` | 8 s | 10 s | 8 s | 8 s |
| Payments, all finalized | 74,700 | 503,000 | 81,600 | 86,400 |
| p99 until the client's poll saw finality | 6.2 s | 7.6 s | 6.7 s | 7.0 s |

Every slot had a block. The histories were minutes long, so these runs say little about a long backfill.

### Other procedures

| Procedure | Conditions | Result |
|---|---|---|
| Two of four nodes move with no list edited; the stop check refuses a second stop; `key_command` for a node and for a change; a merchant at the follower of a follower; a rolling restart with a rollback halfway; activation of version 6 | 2 s slots, 50 tx/s, 0ebc288 | The first run found the deadlock. The second held: 24,075 payments, a block in every slot, and 25 orders seen once. |
| In the same run: an archive written by two nodes and a follower; all nodes pruned to height 88 of 238; an old receipt and a wiped node from the archive over HTTP; `export-balances` from a node, a follower and a backup | `snapshot_interval_blocks = 32`, so that pruning starts early | The wiped node had all blocks. Each export equals the replay, and `slotfin genesis` accepts it. |
| Both rows with a real upgrade from 0ebc288 to e080750, and back for two nodes | 100 tx/s | Held: 46,650 payments, a block in every slot |
| Mint, burn, split, a 2-of-3 treasury with rival drafts and a rotation, freeze and recovery, a refund and one of three payrolls of 10,000 new accounts, whose commands get SIGKILL after up to 3 s and are repeated, the supply | 4 s slots, 50 tx/s, one node killed or paused at most times; 0ebc288 and f70de08 | Each took effect once, and the supply equals the issuer's statement and the sum of balances. The first payroll, before the faults, took 3.4 and 3.7 s; the second, with `--genesis`, 2.5 and 2.8 s. |
| A chain of 353a9c9 is upgraded by the changelog, activates version 6, and restores a backup of 353a9c9 | 4 s slots, 50 tx/s; to 0ebc288 and to f70de08 | History and receipts stayed valid, and the old `pay --wait` works before and after. The old verifier refuses receipts after the activation, as the changelog says. Two slots had no block. |
| All four nodes move and restart; a restore with only outdated addresses; an operator key; a lost node key; two disks lost and one `accept-checkpoint`; `restricted.csv` | 2 s slots, 20 tx/s; 0ebc288 and f70de08 | Held |

### Exit codes under faults

Nine wallets ran plain payments, splits, named payments, payrolls and mints in loops, with random subsets of the nodes and a follower,
and with short timeouts. Named commands ran up to three times, and one recipient was frozen and unfrozen throughout. Meanwhile one or
two nodes were paused, one or all were killed, disks were wiped or restored, and stake changed. The check: no row is paid twice,
paid rows are a prefix, a split is atomic, exit code 0 means paid, and exit code 1 means that only the reported rows are paid.

| Build | Faults and changes | Commands | Violations |
|---|--:|--:|--:|
| 0ebc288, two seeds | 35 | 2,275 | 0 |
| Mixed with e080750 | 26 | 1,067 | 0 |
| f70de08; mostly new recipients, and `verify-data` of both builds on every directory | 17 | 794 | 0 |
| Mixed with f70de08; likewise | 20 | 765 | 0 |

### The deadlock

| Followers | Trigger | Stopped |
|---|---|--:|
| 0ebc288 | 20 changes, six followers | 1 of 120, with the stack of the first case |
| 0ebc288 | The same without changes | 0 of 120 |
| 0ebc288 | 10 changes with 512 validators | 0 of 60 |
| f70de08 | 30 changes | 0 of 180 |
| Each of the two | Empty followers start in epoch 1 | 0 of 180 |

The guesses that more validators or a fresh start would make it frequent were wrong. At this rate, 0 of 180 does not prove the
fix; the stacks show the cause.

### Smaller findings

- Once, at 0ebc288, a peer excluded a node that had just been moved, for an "invalid or withheld proof". The stop check of the next
  node then passed only after 16 s.
- `slotfin status` prints the node names of the `data_loss` diagnosis with backslashes before their quotes.
- The manual did not say that `export-balances` writes addresses, not hex.

Not tested: packet loss, systemd, TLS, the proxy, observers and the TypeScript client.
