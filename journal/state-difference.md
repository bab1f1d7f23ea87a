# Sync by state difference

## Problem

A returning node downloaded and executed every block that it had missed before it voted. On 6266c6c with 20 million wallets, that took 33 s after an 85 s partition and 25 s after a wipe. Snapshot sync did not help: it sent 800 MB, of which 640 MB were keys that the node held already, so it started only after 5 million missed payments.

## What a server must remember

The requester's state is 20 or more blocks old, and its peers keep three.

| Option | Estimated cost at 20 million wallets and 30,000 tx/s | Built |
|---|---|---|
| Keep old states, and compare their trees | About 80 MB of copied leaves for each block | no |
| Compare hashes, and send the pages or leaves that differ | A leaf has 64 balances, so after 90 s nearly all differ: 160 MB | as the fallback |
| Read the missed blocks, and list their accounts | Each server reads the 424 MB that the requester is spared | no |
| **A stamp of each account's last change** | 2 bytes an account, and one write for each changed balance | yes |

A stamp is a height modulo 65,535. It may name too many accounts, never too few, and the page hashes decide anyway. So stamps need no versions, no file and no reset, and a node that was synced by a difference or restarted by a replay serves differences too, [from bases that it has had](bug-followers-stay-behind-after-outage.md).

The ids of unexpired payments are part of the state and cannot be compressed. At 32 bytes for 15 slots of payments they are about three quarters of the 72 MB below.

A whole snapshot is now only the difference from a state without accounts, so that path is deleted.

## Results

`catch-up.toml` on twelve 4-core machines, one run for each row. Machines differ between runs; the last two rows used the same ones, and builds that differ only in the threshold. All three runs pass every check.

| Sync | Commit | Download after the heal | First vote after the heal | After the wipe | p99 | p99.9 |
|---|---|--:|--:|--:|--:|--:|
| Difference | just before 71e9dd6 | 72 MB | 4.7 s | 13.2 s | 6.31 s | 6.59 s |
| Blocks, with parallel execution | a586e76 | about 424 MB | 11.7 s | 25.1 s | 6.15 s | 6.40 s |
| Difference | a586e76 | 72 MB | 6.0 s | 9.4 s | 6.23 s | 6.61 s |

Executing blocks is now bound by their download, at about 80 MB/s, and misses both targets. Blocks remain the path for gaps under 65,536 payments, so no switch is kept.

In the first run a healed node reconnected after 0.4 s, had the summary after 1.4 s and the difference after 3.3 s, and finalized the newest block after 4.0 s. The link's roofline for 72 MB and one block is 0.7 s at 1 Gbit/s; most of the rest is round trips of 150 ms on new connections. A wiped node adds 3 s for its keys and the genesis accounts, and R7's wait of 2 to 6 s. Backfill ended 10 to 18 s after the return.

`fleet/catch-up-many.toml` passed one run at 89fa92c, with two nodes on each of 24 8-core machines: p99 6.28 s and p99.9 6.86 s. The first vote came 9.5 s after the heal, 8.9 s after the kill and 9.2 s after the wipe. The heal has little margin. All twelve nodes had applied their difference after 5.2 s, but three then missed a slot and needed a second one. The cause is not known, and three simulated runs do not show it. Candidates are that an unfinalized block is fetched only from its named holders, and that a proposal waits while its missing batches keep arriving.

## What a gap costs

- **The snapshot.** Snapshot sync wrote its state on the store queue, ahead of the tip. The 800 MB take 4 to 8 s, more than the rest of the sync. It is now written in the background. A node that loses power first keeps its durable tip, answers `syncing`, and syncs its state again.
- **Pending payments.** A look-up scans 150 slots of blocks, so a gap would have made every pending payment a 503. The state lists each included id that has not expired, which decides those without a block. The simulator now asks every backfilling node for payments of all ages. With that condition inverted on purpose, `long-pause.toml` and `partition.toml` fail.
- **Holders.** Only finalized blocks are skipped, so a quorum has stored each. That argument missed changes of the set. In seed 901691 joiners were `ready` with a gap, replaced every old node, and 10 blocks were lost. Snapshot sync had the same hole. An acceptance now needs the whole history, and a removed node asks the members for its blocks before it reports `may_stop`.

## Syncing nodes serve each other

With one holder on a slow uplink, all requesters got their copies at the same time, at the end. Serving one peer at a time had been tried and had failed.

A holder knows who asked for each part. When its uplink is full it arranges them in a binary tree, serves the root, and redirects each other requester to its parent. This needs no announcements, and does nothing on a fast link. A node may only pass on what it has verified, and a body could be verified only as a whole. Parts of 2,048 payments are subtrees under `payments_root`, so part 0 now lists their roots. That also names the sender of a forged part, which deleted the single-sender mode.

15 nodes fetch 3.8 MB from one holder, all at 20 Mbit/s, in the chain's test cluster:

| Version | Time | Sent by the holder |
|---|--:|--:|
| No redirects, one seed | 20.7 s | 55 MB |
| Redirects, six seeds | 4.4 to 11.3 s | 7 to 25 MB |
| And servers report their backlog, ten seeds | 3.4 to 4.3 s | 4.1 to 4.4 MB |

The first seed alone gave 4.1 s and hid the spread. Requests timed out while their answers were only queued, and a peer that has timed out is no longer followed. The roofline of a binary tree is two copies, or 3.0 s.

## The difference as built

Keys are only appended, so a node that is behind holds a prefix of them. For a page with such keys, a
peer sends a bitmap of the accounts that may have changed, their balances, and any new accounts. For a page of
records it sends the changed ones. Chunks of ids and records that the node holds are left out. The result must have the hashes in the summary.

Each node keeps in memory the height of the last change of every account and record, so it needs no old state to
serve a difference. If it has not executed or replayed all the blocks in question, it sends every balance.
