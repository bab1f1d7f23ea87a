# Which of two processes with one identity exits

## Problem

R9 says that peers accept one boot id for a node, and that a superseded process exits. Boot ids are
random, so they give no order. A wrong choice is costly in both directions: two live processes can
sign conflicting votes, and a restarted node that is told to exit is an outage.

## Options

These were compared by counterexample. The chosen rule is tested on such sequences in
`crates/network/src/boot_registry.rs`.

| Rule | Counterexample |
|---|---|
| The last boot id seen wins | A paused peer reads the dead process's hello after the restarted one's, and refuses the live process for good. |
| The later start time wins | A node that restarts after its clock was corrected backwards is refused. |
| An old boot id is refused only while the new one is connected | The original is paused, a clone signs and is stopped, and the original resumes with an old lock: a surround vote. |
| Exit on the first report | One lying peer stops any node. |
| Exit when half of the other stake reports it | Beside a node with 40% of stake, a lying third is more than half of the rest. |

## Choice

- A later start time supersedes permanently, but only through a handshake that began after the
  current process was first seen. TLS proves that the newcomer was running after that moment, which a
  dead predecessor cannot have been.
- An earlier start time is accepted once the current process has no session, and
  [supersedes it](bug-cut-off-copy-signs-twice.md).
  It is refused if that session outlives every stall timeout (15 s), or if its
  [uptime](bug-replaced-process-displaces-replacement.md) shows that it is no restart.
- A process exits when more than a third of all stake, and at least two peers, refuse it.
- A node opens no connection until every start-up check has passed, so a start that fails cannot
  displace a running process.

## Limits

A peer's list of refused boot ids is in memory. A node with at least two thirds of stake [never exits](bug-large-node-never-exits.md);
its old process is only disconnected. If two processes run at once and the newer one's clock is behind
the older one's start time, the newer one exits.

## Clocks that are set back, and suspended machines

A node that restarts with its clock set back has an earlier start time than its predecessor. Peers
accept it as soon as the predecessor's session has ended. If that session is still alive after 15 s,
or the uptimes show that the newcomer started first, two processes are running, and the one with the earlier start time is refused.

A peer that has seen only the replacement can still take the original for the newer process: if the original's start time is the later one,
or its machine was suspended, which stops its uptime. It then refuses the replacement, which logs `the peer knows a newer process`,
until the original's session ends. Stop the original for good. If the replacement has exited with code 3, [start it again](../docs/runbook.md#a-node-exits-with-code-3).

Signing does not depend on these refusals, which peers forget when they restart: [leases](../docs/protocol.md#leases) keep two processes apart.
That needs a node with less than a third of stake, because two processes of a larger one can each have a quorum.
See [two processes with one key](../docs/protocol.md#two-processes-with-one-key).
