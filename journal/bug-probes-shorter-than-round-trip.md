# Open: at a round trip of 400 ms, a lowered estimate needs minutes to recover

**Found by** a tester (a model), with the kernel's TCP. A minute after a short loss had ended, 4 to 14% of the customer's load was still refused. At a round trip of 300 ms, the estimate recovered in 12 s.

**Cause,** by reading and by that threshold. `MAX_ROUND_TRIP_MS` is 300, so a probe has the bytes of 340 ms. TCP spreads them over up to 400 ms, and the probe shows no gain.

**Fix to try.** Size a probe by two measured round trips, up to at least 1 s. That also lets a peer that feigns delay enlarge probes, so measure it on slow uplinks.

**Test.** `known_issue_a_probe_cannot_raise_the_estimate_on_the_longest_round_trip` in `slotfin-egress` asserts the probe's size. The simulator does not spread a burst, so its estimate recovers.
