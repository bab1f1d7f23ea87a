# Review of the limits on requests and packets

By a tester (a model), who looked for legitimate use that the [new limits](request-and-packet-costs.md) refuse, slow or answer wrongly.

**Found on real processes, and fixed.**
- [A paced response had two lengths](bug-paced-response-has-two-lengths.md), which HTTP/2 clients reject.
- [Invalid signatures made an idle node refuse valid payments](bug-invalid-signatures-refuse-valid-ones.md). A steady 6,000 tx/s did not show it; bursts did.
- [A full table of connections excluded full batches](bug-connections-exclude-batches.md) at the smallest budget. 950 of its 960 connections did not.

**Held.** Two nodes of 0.2.0 and two new ones ran under load, while one of each kind was killed and one wiped. Each caught up, a change took effect, and all 145,000 acknowledged payments
were finalized. By reading, no honest sender exceeds a list's maximum length, and a divided request keeps its order. No run had a certificate or a change near those lengths.

**Tests.**
- The tests of `input_selector.rs` fail with a strict priority in the selector, but passed with the chain driver's earlier loop. A new test runs that loop. The loops of the replica and the pool have none.
- `large_request_heads_are_bounded_and_the_largest_client_gives_way` bounded each client, where its predecessor bounded the total: it passed although no eviction closed a connection. It now checks both.
- `a_flood_from_ten_addresses_does_not_close_an_idle_connection` lost only its expectation of a failure.

**Open, by reading.**
- While a proxy's working connections are over half of a full table, a direct client with two connections gets 429 instead of replacing a wallet's only idle one.
- Readers in the operator's own network are paced like remote ones, although they may not use the uplink.
- If a lane has passed an expired transaction whose signers have since been replaced, its successors in the same request get `lane_conflict`, because the authorization is checked before the lane.
