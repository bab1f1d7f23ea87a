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
