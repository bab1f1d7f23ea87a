# Review of the changes for overload

By a tester (a model), who wrote none of them. It found two bugs, both fixed: [a distant member's window stayed closed](bug-distant-member-closes-window.md), and [a flood got other clients refused](bug-flood-shortens-other-clients-timeout.md).

## Certified blocks without signature checks

Reading the code gave no counterexample to [the argument](lagging-nodes.md). No forged block was sent to a real node.

- One call marks a fetch as justified, for a pending lock with a verified certificate. Pre-votes, partial certificates, proposals and a follower's early download all check signatures.
- The mark belongs to a block's root, and ancestors are linked by their hashes. A leaf covers the signature's bytes, so no holder can replace one.
- A part that was not checked never satisfies a download that needs the check.
- A fetched body is not added to the pool, so its payments reach no later proposal.

## A slow downlink

One of four members has 6.7 Mbit/s. The load is 1,500 payments a second, with 6,000 for 16 slots, and then another member crashes.

| Largest lag | Three runs, side by side on quiet cores | On busy cores |
|---|--:|--:|
| dd5efdf8 | 9, 9, 12 | 11 |
| a5d8fbb5, and 4227ba52 in the last run | 9, 12, 8 | 12, 10 |

So the earlier loss did not repeat. No node of the six quiet runs had a backlog, and no block had 50,000 payments, below which the shorter wait for batches changes nothing. The case is still open: in one quiet run of each version, acknowledged payments expired (8,400 and 5,400), and in each busy run over 22,000.

## The floor

In the pool's tests, 8,960 payments a second were admitted whole in each of these cases:

- 4, 16 and 100 members, of which up to a third confirm late, with one entry node or several;
- 4 and 16 members with one liar, and `max_block_payments` of 65,536 or 40,960;
- 16 members with one liar, and a load that moves from 14 entry nodes to one.

The floor is the network's. With a liar and floods at two other nodes of four, the third admitted 4,500 to 5,800 of its 8,960. Three overloaded origins get about 19,000 a second from the floor, so a member that verifies 15,700 is not followed.

## The two loosened tests

They hid no growing oscillation. Behind a member that verifies 26,215 payments a second, single slots admit 65 to 95% of that, so the first bound of 75% is missed. A target delay of 0.7 s gave 70 to 97%, and releasing old batches after 1 s gave 70 to 93%. Neither was kept, and the cause of the unused capacity was not found.

The test again forbids any slot above the capacity, and needs the full rate in the second slot after the recovery. Slots must be within a fifth of their mean, which must reach 70%. The other test now checks the floor in five slots, and needs 90% of the full rate in slot 7 and all of it from slot 8.

## The crash beside a slow member

| Version | Lag | Overdue | p99 from the acknowledgement, s | Thousand tx/s |
|---|--:|--:|--:|--:|
| a5d8fbb5, two runs | 1 | 0 | 7.2, 7.5 | 39, 39 |
| With both fixes | 1 | 0 | 7.7 | 38 |

In these runs, 190,000 to 460,000 more payments were finalized than acknowledged.

## Not tested

The search for invalid signatures and the larger batches were only read. The search uses the same checks, and marks an item as valid only in a range that passed. A member's excess batches count toward a node's backlog, so a flooder can probably keep honest nodes in that mode. Real pauses and restarts were not run.
