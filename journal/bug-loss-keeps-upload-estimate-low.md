# Open: the tolerated loss keeps an upload estimate at a few Mbit/s

**Found by** a tester (a model), with the kernel's TCP over links of 200 ms and 5% loss without UDP. All estimates fell from 1,000 to 1 to 5 Mbit/s, the lag reached 4 to 8, and most payments were refused.

**Cause.** One detection of congestion can take retransmissions for a queue, and lowers the rate in one step. The lower bound cannot raise it again, because each marker behind a lost segment is a round trip late. With UDP, an estimate below 192 Mbit/s disables coding, which has the same effect.

**Fix to try.** Confirm a detection by queue probes, send probes as datagrams, and double an unconfirmed low estimate periodically.

**Test.** `known_issue_a_low_estimate_lasts_as_long_as_the_tolerated_loss` in `slotfin-simulator`: an estimate of 3 Mbit/s is unchanged after 40 s on a link of 1,000. The false detection itself has shown only with the kernel's TCP.
