# Catch-up on a large, busy chain

## Problem

`catch-up.toml` has 20 million wallets, 30,000 tx/s and 150 ms round trips. On eacad40 it failed:
the first vote came 28 s after a 90 s partition healed and 73 s after a wipe.

The link's roofline for the partition is 424 MB, or 3.4 s. The CPU's turned out to be higher. A
block of 120,000 payments costs about 0.9 core-seconds to serve, decode, check, execute, hash and
write, so the 26 blocks need 6 s of four cores.

## Steps

Each row is one run on twelve 4-core machines, and includes the rows above it. Other changes of
the protocol landed between the rows.

| Commit | Change | Caught up after the heal | After the wipe |
|---|---|--:|--:|
| 7f6e87e | A window for each peer, 3 peers for each body, preparation on worker threads, the next target downloaded behind the current one | 25 to 35 s | 46 to 51 s |
| 9bf367d | Requests timed only while the core is idle, one state root check for each sync, staged account look-ups, parallel page updates | 14 s | 33 s |
| b24f875 | Parts read from the block file by offset, each body striped over all peers | 11.4 s | 24.4 s |

In the last run the first votes came after 11.75 and 29.1 s. A wiped node spends 6 s loading the
genesis accounts, and R7 then skips up to 6 s of duties, so the target of 25 s is missed.

## What the profiles showed

- **The first redesign gained nothing after the heal.** The core executes a block for 300 to
  600 ms, and answers wait in its inbox meanwhile. It then timed their senders out and stopped
  using them. Request timers now run on a clock that advances by at most 50 ms for each input.
- **Bursts and gaps.** With three peers for each body, five blocks arrived together every 2 s and
  the core idled between them. Each peer read and decoded the whole 19 MB block for a third of it,
  and was charged for all of it. Parts are now read by offset, and only part 0 verifies the file's
  checksum, so that a server still finds its own corruption. The block cache is deleted.
- **CPU** (`recovery` benchmark at this size, before the second row): SHA-256 21%, the account
  index 17%, copying 7%, page faults 10%. Consecutive blocks rehash many of the same leaves, so
  the state root is checked only at the sync's target. Every block's outcomes are still checked.
- **Fresh memory** cost 2.4 to 3.9 s for each GiB on these machines. Huge pages and no eager purge
  (`thp:always,oversize_threshold:0`) did not help: 11.0 s against 9.7 s for a 50 s gap.

## Snapshots from memory

Stored snapshots are staggered, so one peer held each, and one connection carries about 170 Mbit/s
at 120 ms. A stored snapshot was also up to an interval of blocks old. States share their unchanged
leaves, so each node now keeps its last three and serves them from memory: every peer has the same
one, and one block follows it. The cost is two versions of the changed leaves, an estimated 20 MB
at the customer's load. `catch-up.toml` stays below one interval and does not use this path; its
gain on real links is not measured.

## Slow links

- Sync had the lowest priority under the injected cap, so it got nothing while a batch was queued,
  and current blocks shared the batches' connection. Blocks and sync now share a connection, which
  gets one flow's share, as on a real link. Capped figures are thus not comparable with eacad40's.
- A timeout that grew with each timeout failed the random fault test at 30% loss. It now follows
  the peer's measured latency, late answers included, and does not run while the peer delivers
  earlier requests. An overdue part is copied only to an idle peer, so copies stop on a full link.
- Some random seeds with 20 Mbit/s uplinks stay late for lack of bandwidth: in seed 2435, three
  returning nodes need about 90 MB from three peers, and the check allows 16 s.

## Not shared with `RequestScheduler`

Certificate pulls, proof repair and batch repair fetch single items and share one scheduler. A
download has numbered parts, byte windows and a single-sender mode after a forgery, so it shares
only `PeerPenalties`.
