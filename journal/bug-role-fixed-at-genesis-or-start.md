# Two checks took a node's role from genesis or from its start

**Found by** testers of changes of the validator set (models).

| Trigger | Effect | Cause |
|---|---|---|
| A removed founder is listed in `network.observers` | The reload is refused, and every member exits at its next start. | The list was compared with genesis. |
| A pending change names an observer, or a member is removed | It answers no statements. | The default of `api.account_index` tested for the observers' index, once. |

**Fix.** Comparing the list with the current set would only move the first fault: a listed observer that joins would then
stop all members. The settings are now compared with no set at all, so what was valid once stays valid. A member's entry in
`observers` has no effect, an identity may be in both lists, and a node skips its own identity. The indexer asks for the
current membership on each step, so it opens and closes the index without a restart.

**Tests.** `recovery::a_removed_founder_continues_as_an_observer_and_the_members_restart`,
`recovery::an_observer_that_a_pending_change_names_answers_statements`.
