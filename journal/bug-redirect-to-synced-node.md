# A redirect to a node that had just synced delayed a third node by two slots

**Found by.** A sweep of seeds of `slow-uplinks-one-holder-2.toml` in the simulator, traced by a model. Its test runs seeds 1 to 8.

**Symptom.** Three nodes download a state from one holder at 20 Mbit/s. In seeds 9, 11 and 18 of 20, the last is 2 s beyond its limit, although the holder's uplink is idle for a slot.

**Cause.** The holder redirected the request for a part to a peer that had asked for it earlier. That part completed the peer's download. It applied the state and the next blocks at once, so the state left its three recent ones between two of the retries, which are 100 ms apart. The requester was refused until the redirect's timeout of two slots.

**Fix.** A node pins the state that it has downloaded, as if a peer had requested it. Of 40 seeds, none fails, against 4. Shortening the redirect instead would let the holder send each part to every node.

**Cost.** For 20 s after a sync, that state is one of the two pinned ones. A requested state displaces it after one slot. With both pins in use, it is not kept.

**Tests.** `a_node_still_serves_its_downloaded_state_after_it_has_caught_up` and `a_redirect_to_a_peer_that_completes_its_sync_delays_no_node`.
