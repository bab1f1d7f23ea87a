# Tests of transactions on real processes

## Problem

[Transactions](transactions.md) and [payrolls on lanes](payrolls-on-lanes.md) had been tested by their authors, and payrolls never while nodes fail. These tests were model-run, by a model that wrote none of that code. It used the unchanged release build of 93e412f, on a devnet of 4 nodes and 16 validators with 10 payments a second. The machine was overloaded, so no time is a measurement.

**The ledger lost, created and repeated nothing, and no two nodes disagreed.** The three finds are in the commands.

## Finds

| Find on 93e412f | Cause | Runs | Control |
|---|---|---|---|
| Two equal `pay --split --reference` without `--name`, in one slot and with different `--state-dir`, both exit with 0. One is paid. | They have one id. A plain payment checks whose signature was finalized, and a transaction does not. | 3 of 3 | 5 s apart, both are paid |
| A file of 100 rows runs beside its extension to 130 under one name. All rows are paid, but it reports `failed` with `finalized_count` 62. | After `lane_mismatch`, the summary prints the last progress, which is only a lower bound. | 3 of 3 | Equal files report 100 |
| A file that 353a9c9 has paid is paid again with `--name` through a symbolic link. | The `.paid` file is sought beside the link only. | 2 of 2 | The direct path is refused |

Cosmetic: a `set_signers` with the zero key among its keys is refused as `bad_signature`, and `lane_mismatch` speaks of "the top of the file" after a mint.

## The manual

Following only the manual, while nodes were killed in turn, these all worked at the first attempt: naming an issuer, minting, burning, a split and its receipt, installing and rotating a 2-of-3 set, one draft submitted by two pairs of signers, a freeze and seizure, a refund killed three times, and reconciling the supply. These statements were wrong or missing, and are corrected:

- "No money is created after genesis", and the flags of `change propose`, which lacked the roles and `protocol_version`.
- A payment to oneself cannot cancel a draft whose name has already paid rows; it is refused with `lane_mismatch`.
- A freeze with a used name exits with 0 and leaves an unfrozen account unfrozen.
- A frozen recipient holds back the earlier rows of its transaction, and passes `--dry-run`.
- Overlapping payrolls leave declined rows in statements: up to 5,380 for a file of 3,000.

## What passed

| Test | Faults | Result |
|---|---|---|
| 6,953 random transactions and payments of 10 senders in three runs, with every operation, racing lanes, replaced keys and mints near 2^64. A Python model of the specification replayed the 3,894 that blocks held. | Kills in turn; all nodes killed twice; one and two paused; wiped nodes; state differences from genesis and from a node's own state; snapshots every 6 blocks | Every outcome, row status, balance, freeze, signer set, lane and supply equal on all nodes, and statements on the indexed one. All five decline codes occurred. |
| 44 payrolls of 70 to 3,000 rows, each with five overlapping commands and a final one: killed, extended, edited, or with a recipient frozen meanwhile | The same, without the difference from a node's own state | The paid rows were always a prefix of one file. No row was paid twice or wrongly reported as paid. |
| 80,000 rows | One node down | Paid once |
| Receipts of each decline, of a signature entry, and with an edited outcome, amount or version | | Refused |
| Entries posted as plain payments, and malformed transactions | | Refused |
| A payroll and a draft across the activation of version 6, then swapped roles and `max_block_payments` 100 | | Paid once |
| The command line of 353a9c9: payments, statements, and a payroll after the new one. Its flags and files at the new one, also after a kill | | Correct, or refused without paying |

The first 16 payrolls gave no result, because the harness asked a node without an account index for statements.

Not tested: the libraries' own interfaces and followers, event streams, pruning, backups, power loss, partitions, lying nodes and the limits on accounts.
