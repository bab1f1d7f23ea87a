# Readers of blocks and streams competed with a member's votes for its uplink

**Found by.** A model's review of the [followers' rates](followers.md), which cover only the two sync routes. It was a known issue without a test.

**Cause.** Nothing limited the total rate of other responses. At 9,000 tx/s, one unfiltered stream takes 22 Mbit/s, and a receipt can have megabytes.

**Fix.** `pace_body` makes every response to GET above 8 KiB, and each chunk above 4 KiB of a stream, wait for one rate: a quarter of the member's measured uplink. Clients take turns of
at most 96 KiB. Statuses, balances and a merchant's filtered events are smaller, and so never wait. Clients on loopback use no uplink, and are exempt; behind a
trusted proxy, the forwarded address counts.

Rejected: a fixed rate while the uplink is unmeasured, as followers have. The estimate is absent exactly while the link has limited nothing, and a fixed rate would
then slow the readers of a fast link for no gain.

**Cost.** A member measures its link only once it has been full, so the first slot of a flood is unprotected. While an estimate is too low, as after loss, remote readers of whole blocks
fall behind, and are disconnected after `send_timeout_ms`. Responses to POST and small responses have only each client's request rate. No run on a shaped link has confirmed the effect on votes.

**Test.** `remote_readers_of_a_member_share_a_quarter_of_its_measured_uplink`.
