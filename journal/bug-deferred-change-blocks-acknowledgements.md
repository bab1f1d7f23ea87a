# A deferred change left every submission undecided

**Found by** a tester of validator changes (a model): every payment got 504 and was finalized, while each node was healthy and had no diagnosis.

**Cause.** While an accepted change is pending, an acknowledgement needs holders with over a third of the next set's stake. Proposers [defer a change](bug-handover-to-set-that-cannot-finalize.md) whose nodes are down, so that wait lasts until they return, or the change is replaced or expires.

**Failed attempt.** Commit d2d5fa7 let the current set suffice once a node reached too little of the next set, and had finalized a later block without the change. That broke acknowledgements, which a review (a model) showed on real processes. Three paused nodes were to replace all four members, and returned:

| The entry node reaches them | The removed nodes stop | Acknowledged | Expired |
|---|---|--:|--:|
| yes | at the handover | 883 | 0 |
| no | at `may_stop` | 778 | 0 |
| no | at the handover | 895 | 28 |

Each row is one run. The proposer ends the deferral by its own view, so an entry node cannot know that the terminal block is not built yet. The commit is undone, because a 504 is no wrong answer.

| Option | Verdict |
|---|---|
| Require the next set again on seeing a terminal block | Payments between its construction and its arrival stay exposed. |
| The proposer waits a slot after the nodes return | An entry node that does not reach them still acknowledges. |
| Terminal blocks only at every 16th height | It delays every handover, and still leaves the payments before those heights undecided. |
| **A quorum promises to pass over terminal blocks until what it granted is decided** | Chosen |

**Fix.** A node that reaches a quorum of the current set, but too few holders of the next, passes over terminal blocks. Once it has finalized a later slot, no terminal block that it
accepted earlier can win, and its grants become promises. It then goes on passing over terminal blocks until those batches are decided, for at most five blocks. A quorum's promises stand for the next set's
holders. In the third row above, the other nodes reach the joining ones and promise nothing, so the entry node answers 504.

**Cost.** A handover follows the nodes' return by one more block under load. Submissions still get 504 for one or two slots after the joining nodes fail.

**Limits.** A restart lost the promises, and a block that was passed over still got votes. [Both are fixed](bug-deferred-terminal-block-gets-votes.md).

**Tests.** `payments_are_acknowledged_while_an_accepted_change_waits_for_its_nodes` in the simulator, `a_deferred_change_allows_acknowledgements_once_a_quorum_has_outlived_earlier_terminal_blocks`, `a_payment_that_is_acknowledged_during_a_deferral_precedes_the_terminal_block`.
`a_payment_that_is_acknowledged_during_a_deferred_change_survives_the_removed_nodes` fails with the first attempt.
