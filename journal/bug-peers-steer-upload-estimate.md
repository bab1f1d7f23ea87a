# Faulty peers could steer a node's upload estimate

**Found by:** the scheduler's author (a model), by reading.

**Symptom:** In a test of the scheduler, four peers with 2% of the peers' stake lowered the estimate to 8 Mbit/s. One false clock raised it to 827 on a link of 30. Neither was run on processes.

**Cause:** Peers were counted, their receive times trusted, and marker ids consecutive.

**Fix:** Evidence of a full link, and the gate for overdue bytes, need their share by stake too. A rate is at most twice what the local clock shows, and marker ids have a keyed tag, so none is acknowledged early.
Requiring a third of stake for a rise was rejected, because a probe or a download reaches few peers. A factor below 2 would keep a probe from measuring a distant link.

**Cost:** Detection needs late markers to the large hosts. A liar can still double the estimate. Faulty peers can still lower it if they are at least six, and two thirds, of all recipients of broadcasts in a second.

**Test:** `most_peers_cannot_lower_the_estimate_without_a_third_of_the_stake`, `false_receive_times_at_most_double_the_estimate` and `a_guessed_marker_id_acknowledges_nothing` in `crates/egress/tests/egress.rs`. Expected to fail: `known_issue_the_only_recipients_of_a_broadcast_cannot_lower_the_estimate_without_stake`.

**Sweep:** Of 59 earlier failing scenarios, 32 passed afterwards, against 40 some commits earlier. Seven of the ten that changed also fail with these rules
switched off. Counting the stake of any slightly delayed peer passed 35, and ignoring stake 34.
