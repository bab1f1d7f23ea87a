# A download waited for the backlog of an unreachable peer

**Found by.** A model, by reading, while it traced seed 500276. It was not that seed's cause, although the commit's message says so.

**Cause.** A peer's last latency and reported backlog prolonged its timeouts by up to 8 s, also after it was lost.

**Fix.** Both are reset when the peer becomes unreachable.

**Test.** `the_backlog_of_an_unreachable_peer_does_not_delay_a_timeout`.
