# At a key rotation, nodes closed their connections with honest relays

**Found by** a tester (a model), on 33 processes: 4 to 13 connections at each rotation, with the packets in transit.

**Cause.** A receiver verifies a relayed packet with the origin's identity in its own epoch, and blames the relay for a failure. Around a handover, the relay has verified the packet with the other identity.

**Fix.** `PeerSet` lists the nodes whose identity differs in the approved change or in the epochs of the last 32 blocks. A packet of such an origin that fails the check is dropped without an error. Accepting it was rejected, because a rotation often follows a leak of the old key. A receiver that has not yet heard of the change still closes the connection.

**Cost.** In that time, a faulty relay keeps its connection although it forges that origin's packets. Each costs one signature check within the connection's frame rate, as its own packets do.

**Test.** `a_packet_of_a_rotated_identity_is_dropped_without_ending_the_session_of_its_relay` in `slotfin-network`.
