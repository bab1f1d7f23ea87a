# Long waits and cancelled followers stayed at a silent node

**Found by.** The second API review (a model).

| Symptom with one paused node | Cause | Fix |
|---|---|---|
| A Rust follower that was cancelled every 500 ms got 0 of 12 blocks. | Each call began the connection again, so its hedge never fired. | The follower keeps the pending connection. |
| A wait of over 3 slots ended 14 s after its block. | The long poll moved to the paused node, and hedged polls still left out the first one. | They leave out the node that is being polled. |

**Cost.** None.

**Test.** `a_follower_that_is_often_cancelled_passes_a_silent_node`, and
`a_wait_that_has_moved_to_a_silent_node_asks_the_first_node_again` in both libraries.
