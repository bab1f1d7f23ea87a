# Refusing a set that cannot finalize

## Problem

`oversized-host.toml` adds one node with 32,768 validators to 16 nodes with 256 each. The change was
valid, and the new set never finalized a block: 159 of 1,200 payments were finalized at 6266c6c. Only a
finalized change replaces a set, so the chain was lost. `max_unexpired_ids=1` stopped payments the
same way, although a further change could repair that.

The planner did not see it. It assumes that votes are signed in 80 ms and that a host has the mean
size. That host signs for seconds, and its raw votes are 74 MB for each recipient.

## Options

| Where to refuse | Verdict |
|---|---|
| In a block's validity | No. The planner changes between releases, so an old handover could become invalid, and two releases could disagree on a block. |
| In the commands only | No. An older command, or a script that builds the JSON, bypasses it. |
| From measured speeds and rates | No. Nodes would disagree, and a change would be refused in the outage that it should repair. |
| **In the commands and the admission of a pending change, from the cost model** | Chosen. A proposer includes only its pending change, so an honest one never includes a refused one. |

A faulty proposer can still include such a change, but only one that two thirds of the operators signed.

## The limit

The prediction is the planner's, plus the time in which the largest host signs and sends its votes.
The limit is 90% of the slot. The end of the merge interval, at 80%, was the first idea. The planner
accepts trees up to exactly that time, so adding any signing time would refuse small networks that
work.

The largest host counts even if a quorum does not need it. A host that can never vote in time uses up
part of the third that may fail, and nobody would see that until a real fault.

A set or parameter that is already beyond its limit may stay there. Otherwise a network that the model
misjudges could not rotate a leaked key.

## The signer

Requests queued without limit up to 256, after which the node stopped. With 12,000 validators on one
simulated core, a slot needs 4.8 s of signing, and none of 120 payments was finalized. The signer now
skips a request whose slot has ended when its turn comes, and all 120 are. Skipping changes no
watermark, and the next request carries the replica's.

That test also found a fault in the simulator: it charged a prepared vote's signatures again if the
release was queued before the preparation had ended.
