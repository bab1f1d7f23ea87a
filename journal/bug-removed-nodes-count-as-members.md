# A network that had shrunk kept the pool's rules for large networks

**Found by** a tester of the core (a model). Five members that remained of 135 answered 202 while 40% of stake was paused, in 6 of 9 requests. With three of 1,003, a joining node learned of no backlog, and 120 of 280 acknowledged payments expired beside empty blocks.

**Cause.** No index is reused, and the pool took the number of indexes for the size of the network. It therefore used surveys and relays, and sent nearly all of its sampled reports to removed nodes.

**Fix.** Modes, minimum shares and batch sizes follow the number of members. Reports are scheduled over the members' ranks. Removed nodes keep the earlier schedule, from which they learn that their payments are handed over. The memory limit still counts indexes, which only makes it larger, up to that of the default block size.

**Cost.** Nothing changes in a network that has removed no node. While a handover crosses a size limit downward, a request can get 504 from nodes in different modes.

**Test.** `removed_nodes_do_not_turn_the_quorum_of_an_acknowledgement_into_a_survey`, `removed_nodes_do_not_delay_the_repair_of_a_batch`.
