# Independent tests of history, protocol versions and TLS

A model that wrote none of this code tested development builds from 902f62f to be88759, as separate processes. Networks had 1 to 5
nodes, mostly 2 s slots, and about 40 payments a second, 30% of them to new accounts. The fault runs ended by comparing each node's blocks and
statuses, and samples of receipts and statements, with the other nodes' and with what was sent. Nothing here tests speed or power loss.

## Findings

| Fault | Cause | Fix |
|---|---|---|
| One start without `account-keys/` deleted both intact snapshots. A pruned sole node had then lost its state, although the tables returned. | The start removed every snapshot that it could not load. | 279e6cf |
| Updating a backup deleted its only usable snapshots and exited with 0, if the node had lost its own and the backup had a gap. | Verification compared snapshots with the pruning limit, but not with missing ranges. An update that keeps pruned blocks turns the one into the other. | be88759 |
| A certificate file without its final newline, concatenated with the intermediate, loaded as the leaf alone. A reload then broke the clients. A byte order mark hid the first section. | The PEM parser skips a section that does not start its line. | 1cd1a05 |
| HEAD over HTTP/2 got a stream reset instead of a 404. | Responses that bypass the router kept their body. | 1cd1a05 |

Each was repeated, and passed on processes after its fix. Both data losses passed with the trigger left out. Random faults found neither:
four nodes repair each other, so only reading the code and then using a sole node showed them. The first guess for the second,
a pruned backup without a gap, was wrong: verification refused that update.

## Runs without a finding

| Run | Faults |
|---|---|
| 7 chains that eacad40, 6266c6c, 51dd9d3 or 353a9c9 started, 4 of them with an activation and transactions | About 180 steps: kills of all nodes, partitions, wipes with state sync, restores of old and new backups, damaged blocks and snapshots, other nodes' block files, and key tables that were deleted, cut, outdated or both damaged |
| 221 backup updates during 3 of those, 116 of them killed | Each left a backup that `restore` accepted. |
| 338 blocks of three builds, with one pruning node | The statuses of 3,692 ids stayed right with damaged expiry caches, headers and blocks. |
| A full disk, 7 times, also at the first start after 353a9c9 | The node stopped, and resumed with its history. |
| ["A damaged last copy"](../docs/storage.md#a-damaged-last-copy) | New accounts took the indexes of reversed ones, across 6 kills of all nodes. |
| 4 rolling upgrades with a rollback and an activation | All nodes were killed 0 to 600 ms after the first format change, and started as the earlier build. Exactly those with format 5 exited with code 5. Wiped and restored nodes synced across the activation. |
| The clients of 353a9c9 | TypeScript paid, waited, followed and verified receipts across the activation. The command line paid, and listed the rows of transactions. |
| `evidence verify` | It named the equivocating node from live evidence of epoch 0, before and after an activation. |
| TLS | RSA, SEC1, PKCS #8, Ed25519 and CRLF files; 21 reloads under open streams; 240 stalled or vanishing clients; private routes; curl, Node.js and the command line |

The harness failed once, by overfilling its own disk, and once reported a snapshot that it had damaged itself. In the long run, 3
acknowledged payments were in no block. It had expiries of 1 and 3 slots and two kills of all nodes, which promise 13 exempts, but the ids were not kept to confirm that.

Left as they are: the command line cannot connect to a node with a P-521 certificate, which curl accepts. By reading only, a backup
taken after reversed blocks can include stale keys, and its later updates are then refused.

## Reviews

**R21 and the model check.** The argument holds for safety. In `HandoverModel`, saving a lock or a proof, voting and recovering are all
optional, so a node that refuses the terminal block or exits only removes behaviors. It says nothing about progress: `NoHalt`
assumes that every node can import that block. The format rises at the vote, before the activation. In one run two of five nodes
refused the earlier build while the chain was still at version 5, and it halted until they ran the later one. The runbook's "no rollback after step 4" is therefore the rule to follow.

**049f230, the late load generator** (by reading). It passes no wrong answer, late inclusion or stall that failed before. Those checks use
timestamps or the chain, and liveness also covers the added wait. "Reached no terminal status" is judged later now, but needs a stall, which liveness reports. Nodes cannot
delay the generator by slow answers, since requests time out after 1 s. They can by using up shared cores, which now gives only a warning, and the payments
that are then sent after their expiry put less load on them than the scenario states.
