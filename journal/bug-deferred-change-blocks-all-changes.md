# A deferred change blocked every other change until it expired

**Found by** a tester (a model). A joining node was lost after its acceptance. `submit` refused each other change because an accepted one was pending,
and `accept` refused it because it was not pending. Nobody could rotate a leaked key for up to 29 days.

**Cause.** Every accepted change outranked every approved one, but only the pending change can collect acceptances.

| Option | Verdict |
|---|---|
| `accept` signs a change that is not pending | Its joining nodes get no session, and the node cannot check its keys against it. |
| Keep an approved change beside the accepted one | Both can give one index to different identities. A status has room for one change, so it needs a new wire format. |
| Rank by arrival | Nodes would disagree, and exchange the two for ever. |
| **Rank by expiry and id; acceptances rank only the copies of one change** | Chosen |

**Fix.** An approved change with a later expiry ends any pending one. The replaced change cannot return, because it expires first. Proposers drop it, and voters
[defer](bug-deferred-terminal-block-gets-votes.md) a block that holds it. `propose` extends its default expiry beyond that of the pending change, so the documented steps always work.

**Cost.** An accepted change no longer replaces an approved one with a later expiry. A replaced change still takes effect if its block was already
voted for. Acknowledgements and stop checks of that slot then did not consider its set, as before with two accepted changes.

**Beside 0.2.0.** The wire is unchanged. An older node keeps the accepted change, and neither side fetches the other's, since each ranks it lower. It takes the
replacement once that is accepted, but cannot accept it. So replacing an accepted change needs upgraded nodes with over two thirds of the new stake.

**Tests.** `an_approved_change_with_a_later_expiry_ends_a_deferred_one`, `the_block_of_a_replaced_change_is_imported_and_deferred`, and on processes `the_documented_steps_replace_a_deferred_change`.
