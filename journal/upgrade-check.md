# Upgrading a network that eacad40 ran

The changelog promises that one restart of all nodes upgrades a network, with its files as they are, and
that the released clients keep working. Fixtures test each file format alone. This check ran the whole
procedure on real processes, once after a clean stop and once after a crash. Nothing failed.

## Method

`slotfin devnet` of eacad40 ran 4 nodes on loopback, with 64 validators, 5,000 wallets and 200 tx/s.
`chain.snapshot_interval_blocks` was lowered from 512, so that a short run writes snapshots. The new
binary then ran `slotfin node` on the same configuration files, key files and data directories. No other
step of the changelog applies to such a network. Blocks were compared as the whole JSON of
`GET /v1/blocks/{height}`, payments included.

## After a clean stop, to 1bd7f14

The history had 58 blocks, 43,228 payments and snapshots at heights 24 and 48. The load was stopped and
the released nodes restarted, so that balances could be read at rest. One more payment of 5 was
acknowledged, and all nodes got SIGTERM while it was pending.

| Check | Result |
|---|---|
| All 4 nodes answer | 7.0 s after the start (the release's own restart: 6.8 s); no warning in any log |
| Heights 0 to 58, on each node | identical |
| 4,503 balances (every account in the history), on each node | identical, except -5 and +5 for the pending payment |
| The pending payment | finalized by the new nodes, without a second submission |
| Released command line: `pay --wait`, `status`, `balance`, `receipt fetch` | exit code 0 |
| A receipt saved before the upgrade, the same one fetched after it, and one of a new payment | each verifies with both binaries |
| Released Rust and TypeScript clients, each through a short program | settle a payment, follow its recipient from height 1 across the upgrade, and verify every receipt |
| Another restart after the new binary's first snapshot | identical blocks; a payment is finalized |
| `slotfin verify-data`, on each node | 76 blocks, 76 finality proofs and 2 snapshots, no defect |

## After a crash under load, to d27e0be

All nodes got SIGKILL at height 16 (11,768 payments), right after a payment was acknowledged. Three
nodes were upgraded, and one was started on the released binary, as if its operator had missed the date.

- The three finalized the acknowledged payment in the next block.
- The fourth stayed `recovering`. Both sides logged the cause, such as `the peer's wire version is 2,
  expected 1`.
- With all four upgraded, heights 0 to 16 were identical on each, and the chain finalized 200 tx/s again.

## The wire format

`WIRE_VERSION` went from 1 to 2, and the handshake closes a connection with any other value before it
reads the peer's hello. A search for version constants and fallback decoders found no code for the old
wire format. Two things resemble it:

- `Roster` decodes a form without `regions` and `verifier_core_count`. Evidence files of version 1 hold
  signed proposals in that form, and today's nodes still write it when both fields have their defaults.
- Sync messages start with a version byte of their own, which is still 1. Only one value is accepted.

## Not covered

Networks large enough for relays, observers, pruned nodes, evidence files with content, and a change of
the validator set after the upgrade. The data was in memory-backed storage, so the crash lost no unsynced write.
