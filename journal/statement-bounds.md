# Statements whose upper bound has just passed

## Problem

A block has the time of its slot's start, and is finalized about 2 s later. `statement --before T`, run
within those seconds, ended at the tip and exited with 0. The next statement, `--from T`, excluded the
block too, so its payments were in neither. A height from another node, which may be a block ahead, had
the same effect.

## Options

| Option | Verdict |
|---|---|
| Refuse every bound that no finalized block has reached | `--from today --before tomorrow` is a documented use, and would fail all day |
| Wait in the command | Leaves the TypeScript client, released binaries and `curl` wrong |
| Wait in the route if the bound may have passed | Chosen |

A bound *may have passed* if it is at most the node's clock plus the largest tolerated skew, or at most the
height that a node without lag could have. It is *closed* once the next slot starts at or after it, which
is a slot sooner than waiting for a block with a later time. The route waits for 4 s, which is below the
clients' timeout, and then gives 503, which they retry.

That leaves a client whose clock is more than 1 s ahead. The response therefore says whether it is open-ended,
and the command fails if that is so for a time that has passed on its own clock.

## Descending pages

Later pages search only older blocks, but each reported the current tip. A caller that continued from the
last page's `height` lost the blocks in between. The cursor now carries the first page's height, so that
any node can continue the statement without keeping state.
