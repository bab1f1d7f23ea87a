# The first-day fork

## Problem

R7 needs intact disks with over a third of stake, and a new network has none. Commit 6266c6c therefore
had an exception: within a day of genesis, recovery also completed if *every* genesis node said that it
had never held a lock. We knew that emptying all disks restarted the chain, and had called that unlikely.

The wrong assumption was that the genesis nodes are all nodes. A wiped node knows only genesis. After a
change, its set can be a small minority, or one node. In `founders-wiped.toml` four founders with a quarter
of stake lose their disks behind a partition, and 6266c6c finalizes two chains. On real processes, a single
founder with 2.4% of stake did so, and its receipt for a second spend verified from genesis.

## Options

| Option | Verdict |
|---|---|
| A shorter window than a day | A change can take effect within a minute, and the wiped node's clock is no evidence. |
| Forbid changes in the first day | Leaves the fork after a loss of all disks, and makes devnets useless for rehearsing a change. |
| A marker that `genesis` writes beside the configuration, and that the first start consumes | Configuration directories are read-only mounts, and they are what operators restore after a disk loss. |
| A flag of `slotfin node` | It stays in the unit file, and then covers every later disk loss. |
| One explicit command, `accept-checkpoint genesis` | Chosen. No information inside a node distinguishes the two cases, so it must come from outside, once. |

The command can be repeated by mistake, so it looks for history first.

| Source of a peer's history | Verdict |
|---|---|
| Its HTTP API | A node's configuration has no API addresses of peers. |
| A real session | It registers a boot id, and would make a running node with the same key exit (R9). |
| The hello of the handshake, which gained the finalized height | Chosen. The command sends a hello that does not admit the peer, which ends the handshake before any registration. |

The height is not verified, and any identity may answer, because keys rotate. A liar can only cause a
refusal, which names its address. The root of the genesis block in hex takes the same path as the word
`genesis`; otherwise it would have bypassed the check on an initialized directory.

The exception also cleared the `data_loss` flag early, so that a power loss before the first finality
needed no operator. The command clears it before the first start, so that special case went too.

The harnesses accept genesis in the step that creates the genesis file, and write that file last. A devnet
that is resumed with emptied directories halts, like a real network.

## Model

The old recovery model passed `false` for the exception, so it never saw it. The handover model now has a
second configuration: one founder adds four nodes, and may lose its disk at any time, with the flag set.
With the exception (`StartFromEmptyDisks`) it forks within two slots. Without it, none of the 347,772
states of three slots has a fork.

The black-box check of partitions excused any side that had a quorum in *some* epoch, which is exactly this
fork. It now excuses only the sets in effect during the partition.
