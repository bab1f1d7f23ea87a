# Open: on lossy links, finality resumes 5 to 11 slots after a heal

**Found by** a tester (a model), with the kernel's TCP over emulated links of 200 ms and 5% loss. A node returned after 60 s just as the quorum needed it. Without loss, the recovery took 3 slots.

**Cause.** The chain class is never coded (`PathState::select_route`). A catch-up is a series of requests on new TCP connections, each with retransmissions: 6 s until the state's summary, and 7 to 10 s for 5.7 MB.

**Fix to try.** Code the chain class while a catch-up blocks finality, or stripe it over several connections. Request the headers and the summary together.

**Test.** `known_issue_catch_up_traffic_is_never_coded` in `slotfin-network` asserts only the route. Simulated and injected loss do not lower TCP's throughput, so no test in virtual time shows the delay. A fix by striping needs another test.
