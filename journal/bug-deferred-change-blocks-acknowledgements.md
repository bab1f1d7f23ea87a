# Open: a deferred change leaves every submission undecided

**Found by** a tester of validator changes (a model): every payment got 504 and was finalized, while each node was healthy and had no diagnosis.

**Cause.** While an accepted change is pending, an acknowledgement needs holders with over a third of the next set's stake. Proposers [defer a change](bug-handover-to-set-that-cannot-finalize.md) whose nodes are down, so that wait lasts until they return, or the change is replaced or expires.

**Failed attempt.** Commit d2d5fa7 let the current set suffice once a node reached too little of the next set, and had finalized a later block without the change. That broke acknowledgements, which a review (a model) showed on real processes. Three paused nodes were to replace all four members, and returned:

| The entry node reaches them | The removed nodes stop | Acknowledged | Expired |
|---|---|--:|--:|
| yes | at the handover | 883 | 0 |
| no | at `may_stop` | 778 | 0 |
| no | at the handover | 895 | 28 |

Each row is one run. The proposer ends the deferral by its own view, so an entry node cannot know that the terminal block is not built yet. The commit is undone, because a 504 is no wrong answer.

**Options** that were not built:

| Option | Defect |
|---|---|
| Require the next set again on seeing a terminal block | Payments between its construction and its arrival stay exposed. |
| The proposer waits a slot after the nodes return | An entry node that does not reach them still acknowledges. |
| A quorum promises to pass over terminal blocks until the next set holds what it granted | It is a new rule of the pre-vote, and the promise must survive restarts. |

**Test.** `known_issue_a_deferred_change_prevents_acknowledgements`. `a_payment_that_is_acknowledged_during_a_deferred_change_survives_the_removed_nodes` fails with the attempt.
