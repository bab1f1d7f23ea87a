# A follower did not notice a silent upstream

**Found by.** A tester (a model). With the only upstream paused, a wait ended after 13.6 s instead of 6, and `no_upstream` came after 22 s.
After a reboot of the upstream's host, a block came 11.6 s late.

**Cause.** Only a failed poll marked an upstream as down, and a poll fails after its wait and a timeout, 8 + 15 s. Only HTTP/2 had pings.

**Fix.** While a poll waits, an upstream that has sent nothing for 0.5 s gets `HEAD /health/live`. If no byte of any response arrives for a further
1.5 s, the poll fails. From there the nodes' rule applies, which ends waits a slot later. TCP keepalives make a rebooted host reset the poll's connection.

Shorter polls were suggested. But a poll that ends without news returns the whole proof again, 2.5 MB at 16 nodes, and a busy upstream
queues its response for up to 5 s. The nodes' failure detector needs sessions and probes of their transport, so it cannot be shared.

**Cost.** Two small requests a second for each idle upstream. One with a round trip above 1.5 s alternates between up and down, and is still followed,
because a poll without a wait has no probe. Behind a proxy that answers `/health/live` itself, silence takes as long to notice as before.

**Test.** `a_follower_probes_an_upstream_that_falls_silent_and_follows_it_again` on processes, and
`an_upstream_is_silent_2_s_after_its_last_probe_response_or_bytes`. No test reboots a host.
