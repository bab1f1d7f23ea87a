# The conditions of the black-box checks

[Promises](../docs/promises.md) listed each check's condition beside its promise. With 40 promises that page was too
long to read, so the conditions are here. The numbers are those of that page.

| | Check: fails if |
|--:|---|
| 1 | `agreement`: statuses, events or any node's full chain differ at a height, or a parent link is broken |
| 2 | `growth`: a reported height falls, except between a disk loss and `ready` |
| 3 | `quorums`: the audit logs lack the votes for a reported checkpoint; `isolation`: a partitioned minority finalizes a new slot |
| 4 | `statuses`: a terminal status differs from the chain; `expiry`: a node says `expired` before it has finalized a block at or after the expiry slot |
| 5 | `resolution`: any acknowledged payment lacks a terminal status after its expiry |
| 6 | `lag`: the network or a stable node is further behind its head or the client's clock |
| 7 | `recovery`: a node needs longer after a quorum returns; `lag` covers a minority that rejoins |
| 8 | `signatures`: a double vote, a surround vote or two proposals for a slot |
| 9 | `execution`: a payment is repeated, was never sent or is outside its expiry window, or its outcome differs from a replay |
| 10 | `balances`: an answer differs from the replay at its height |
| 11 | `admission`: a wrong code or status, or a 429 or 503 without `Retry-After` |
| 12 | `refusals`: a payment that was only ever refused is in a block; `admission`: a 504 has an `error` key |
| 13 | `inclusion`: it is in no finalized block after 5 consecutive slots with a quorum, unless all its holders may be lost or it expired before any block, during a fault or within 4 slots of one; or a valid payment is refused throughout 4 slots with a stable node, not counting slots whose block was full while more was offered than the limit could have carried; `admission`: it is acknowledged within 1.5 s of its expiry slot |
| 14 | `freshness`: a read contradicts a height that the node reported earlier |
| 15 | `readiness`: a read between two such statuses gets another answer |
| 16 | `catch_up`: it is `ready` below a height that any node reported before its start |
| 17 | `availability`: not `ready` after 10 slots in a quorum, or a stable node is unavailable for 3 slots; `participation`: its validators sign no vote for over 5 slots |
| 18 | `streams`: an unexpected height, a stream that stalls for 3 slots, also on a leaving node, or a wrong `recipient` filter |
| 19 | `receipts`: a wrong Merkle branch, `payments_root`, header or handover; signers that lack a quorum or an audit entry; or `slotfin receipt verify` rejects a paid payment or accepts a declined one |
| 20 | `run`: a node exits by itself, an answer is outside the API, or a kind of evidence is missing |
| 21 | `replication`: a node acknowledges a new payment while it reaches less |
| 22 | `staleness`: over 3 slots behind, it gives a balance, `pending`, `unknown` or a 404 for a block; or it answers `no_finality` for a block or payment that it has finalized |
| 23 | `memory`: with the budget of a 1 GiB machine, a process's peak resident size exceeds the formula or 1 GiB |
| 24 | `restores`: the restored directory is not on the finalized chain, lacks a block from before the backup, or lacks the `data_loss` flag; `run`: a command fails, or a node overlooks an empty or replaced disk |
| 25 | `epochs`: a node enters an epoch before its change is accepted or reports another validator count or total stake, or the new set has no finality after 8 slots with a quorum; `participation`: a joined node or a rotated key does not vote |
| 26 | `handovers`: a proof is missing, is not on the finalized chain, or lacks a quorum of the old set |
| 27 | `block_limits`: a block exceeds the limit of its epoch |
| 28 | `retirement`: `may_stop` comes before it has finalized a block of a set without it; `inclusion`, after it is killed on that status |
| 29 | `empty_disks`: after all genesis nodes restart without data, one is `ready` or has a block within 4 slots |
| 30 | `statuses` and `freshness`: it guesses; `backfill`: a ready node says `syncing` without `sync_progress` |
| 31 | `waits`: it ends undecided before its timeout, a slot after the node reported the block, or over 6 s into a partition from the quorum |
| 32 | `transactions`: a block lacks a row of a transaction, gives its rows different outcomes, lists them before a payment or out of `lane_count` order, or holds one before version 6; `admission`: `not_activated` comes after the node has finalized the activation, or `would_decline` at no height at which the model declines |
| 33 | `lanes`: two applied transactions cover one position, or a lane's count, digest or last id differs from the model at its height |
| 34 | `execution`: an outcome, with its `decline_code` and `operation_index`, differs from the model; `balances`: so does a freeze or a signer set |
| 35 | `supply`: `/v1/supply` differs from the model at its height, or the rows of `export-balances` have another sum |
| 36 | `followers`: it lacks a block that a working upstream reported 2 slots earlier, is not `ready` after 10 slots with one, or says `pending`. Checks 1, 2, 4, 10, 14, 15, 18, 19, 22, 23, 26 and 30 also cover it, and 31 without the limit of 6 s. Its stream may not skip or stop, but has no time limit. |
| 37 | `statements`: the merchant's statement, read page by page from alternating followers, differs from the chain |
| 38 | `archives`: the last block after an export is not on the chain; `run`: the last export or `archive verify` fails |
| 39 | `versions`: a status has another protocol version than its epoch, or an upgraded node another program version; `run`: a node runs for 15 s after SIGTERM, or exits with a code other than 0 |
| 40 | `stop_advice`: a member answers 200 although kills, pauses and partitions left the others without a quorum from 2 s before the request until 2 s after it. A needless 503 is not checked. |

## Exemptions

A node is **stable** while it belongs to a connected two thirds of stake, during a handover in both
sets. A Byzantine node does not count, and one with a slow uplink does. When a node returns, it is exempt
for as long as it was away, 4 slots at most, and after a restart until its first `ready` status. The
network's lag is checked throughout, except without a quorum and for 4 slots after that.

A payment's **holders may be lost** only after disk losses around a time without a quorum: for more than
one of the 5 slots, those nodes and the absent ones include its entry node and hold the stake of promise 21.

A Byzantine node's answers are checked like any other's. It is exempt only from the time limits, and from
promise 8 while it is told to equivocate.

An upstream **works** while it is a stable node, or a started follower that has a working upstream.
