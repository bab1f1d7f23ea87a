# Checking the leases on the code that ships

## Problem

The old lease model had its own copy of the transitions, and so did both models of the new design.
A model can then pass while the node is wrong. `LeaseProtocol` has no clock and no I/O, so a model can
run it directly. But its nonces, generations and boot ids never repeat, so its states are unbounded.

## Options

| Option | Result |
|---|---|
| An abstract model, searched exhaustively | The design's. No conflict in 26 configurations of up to 7 nodes, the largest with 37 million states, and a counterexample for each of 15 ablations. Two searches on 7 nodes did not finish. It takes L4 as one step, has no proposals and no L5, and shares no code with the node. |
| Exhaustive search of the real code | Not built. Even coarse steps, such as a whole recovery, have about 60 successors on 4 nodes, and the shortest counterexamples need 19 to 51 plain steps. |
| Independent random runs | The design's second model: 4.5 million runs without a conflict. It refuted 11 ablations, but 7 of them in its first two runs, which were scripted traces. So it said little about executions that nobody had thought of. |
| **Continue from one state of each class** | Chosen. It refutes all 24 ablations without any trace. |

A *campaign* draws one node, one signature and a few kinds of faults. A state's class says, for each
node, whether it covers that signature, is intact, is recovering and counts as faulty, and what the
signer has counted of it. The search stores one state of each class, and makes three moves from a stored
one at a time. The classes only steer: a violation is always two real permits that conflict.

The ablations falsify inputs, such as a floor or a generation, so the node has no switch for them.

## What each refinement gained

| Search | Ablations refuted, of 24 | Campaigns |
|---|--:|--:|
| One state for each class | 20 | 40 |
| Half of the campaigns begin with the signature made; classes tell whether the terminal block was finalized again; one ablation runs on other sets | 22 | 100 |
| A third of the choices prefer states in which the most stake could answer from below the signature; `NoSecondExchange` runs on stakes 1, 1, 1, 2, 2 | 23 | 250 |
| The signer may begin with a recovered duplicate | 24 | 135 |

Now 21 ablations fall within six campaigns, or 200,000 moves. The others take 22, 52 and 135.

## Result

At commit 6fd5d17, 200 campaigns on each of 12 sets of 2 to 7 nodes, with uneven stake, liars and handovers, made
84 million moves and found no conflict. In 3.3 million of those states, two processes of one node had signed.

## Wrong guesses

- I expected answers from another epoch to be unsafe on any sets. With the same four nodes in both
  epochs there was no counterexample in 40 campaigns: the quorums still intersect in a truthful node.
  It needs a wiped node that has recovered among members that the new set has removed.
- A smaller set alone did not bring `NoSecondExchange` within reach: 400 campaigns on 5 nodes found
  nothing. Its trace has four rollbacks, and the search spread its moves evenly over thousands of classes.
  With the preference for risky states it took four campaigns.
- `LaterEpochFloor` was found by the first version and lost by the second. A campaign that begins
  with the signature made cannot have a duplicate that recovered before it.

## Limits

- The search is not exhaustive. Its evidence is that it finds every known way to break the rules.
- It has 5 slots and one handover. Liars always give the answer that helps a conflict most.
- It does not cover the migration of a directory without an open slot, or how the replica calls the
  protocol: that each input is fsynced first, and that a boot id belongs to its session. The simulator
  and the process tests run those.
