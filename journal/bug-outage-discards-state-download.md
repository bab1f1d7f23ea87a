# A short outage discarded a whole state download

**Found by.** A tester (a model). With the only upstream unreachable for 6 s in each 24 s, a download of 30 s never ended.

**Cause.** One pass over the peers without progress dropped the attempt with its verified parts. A follower also turned every failed
exchange, such as a 429 or a proxy's 502, into the answer "I lack this".

**Fix.** A failed exchange is an input of its own, `ExchangeFailed`, which shows nothing about the upstream's data. A stalled attempt is kept until
each of its sources has refused or forged a part, or for the 20 s after which a source drops its pin. Meanwhile the other peers are
[asked for another state](bug-slow-stale-upstream-holds-follower.md), so a crashed holder costs a node no more time than before. If they
answer that they have none, the sync falls back to blocks after 1 s.

Reusing the parts for a later summary with the same root was suggested. But after an outage the upstream offers its newest state, which shares no part with the old one.

**Cost.** That second, if a sole holder falls silent and only blocks remain. An outage above 20 s still discards the parts.

**Test.** `a_state_download_keeps_its_parts_through_silence_and_failed_exchanges`, and
`a_state_that_the_upstream_has_lost_is_replaced_within_a_slot` for the opposite mistake. `a_sync_is_stalled_only_while_no_peer_serves_it` needs a sync that is
still running after 4 slots at 1 Mbit/s. Its sync now ended earlier, so its blocks have 4,000 payments instead of 1,000. Its assertions are unchanged.
