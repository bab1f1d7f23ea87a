# Joiners that exited, and an observer that refused in silence

## Problem

Four faults appeared when the runbook was followed with anything but one change that passes at once.
`bin/slotfin/tests/operations/runbook.rs` reproduces each on real processes; all four failed before the fix.

| Fault | Cause |
|---|---|
| A joiner exited for good: "it belongs to node 2, but key_file is that of node 3" | Its directory was bound to the index of a *pending* change, which a replacement shifts. |
| A joiner exited after its binary was reinstalled | It executes itself again to take an index, and the path of a replaced binary ends in ` (deleted)`. |
| An observer refused every payment, with `/health` 200 | It had no address of a joiner with 50% of stake. It still finalized, by pulling certificates from the old members, and only staleness made a node unhealthy. |
| The runbook's `keygen` for a leaked key failed | It lacked `--address`. With that added, the default of one validator replaced all of the node's. |

## The index

| Option | Verdict |
|---|---|
| Rebind the directory just before the restart | A crash between saving the handover and rebinding still locks the node out. |
| Bind to the identity instead of the index | A rotation with a lost key must open the old directory. It also changes the file format. |
| Bind only once a validator set assigns the index | Chosen. Nothing is signed before that. |

Start-up and the running process used two rules for the index. The second ignored a joiner whose index
went to *another* node, which would have exited at its first signature. Restarting whenever the peer set
names another identity for the index looked right, but loops forever for a rotated key. Both now call one
function on the saved state, so a restart always changes the index.

The restart falls back to `/proc/self/exe`, the running binary. Executing the newly installed one would
be an upgrade at a moment that another operator chooses, possibly to another wire version.

A wrong guess: the first test expected a withdrawn joiner to follow the next handover. An identity that
no set or change names gets no connection at all, so it waits until a change admits it again.

## The observer

`/health` and the diagnosis now use the condition under which the pool refuses: the reachable peers are
no quorum. Such a node still answers queries, which are right. Putting addresses into changes would remove
the runbook's step, but the joiner must still admit the observer.

## The leaked key

`--rotate` refuses fewer validators than the node has, and names the count. A default for `keygen`
cannot be right, because it runs on a clean machine without the chain. The tests read their commands
from `docs/runbook.md`, so the page cannot drift again.
