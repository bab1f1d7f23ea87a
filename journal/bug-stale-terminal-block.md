# An old terminal block exceeded the lag limit after an outage

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** All nodes restarted on a terminal block without a certificate. The lag was 7 in 8 of 8 seeds.

**Cause.** Voters chose the terminal head at once, and its child came only after the handover.

**Fix.** After a stall they await a proposal, unless the terminal block is locked: 0 of 8 fail. Seed 800509 with `--changes` passes, as did 20 runs with 2,560 validators at 25 Mbit/s. A locked terminal block is handled as before.

**Cost.** `scenarios/regressions/burst-at-handover.toml`, a burst on uplinks of 20 Mbit/s, fails 3 of 20 seeds with this rule and none without. The replacing block moves the handover into the burst, and the joining node then [catches up slowly](bug-slow-catch-up.md). 1 of 12 seeds still failed at 7d386be, and none of 20 at 3f4b5f8. The rule is kept, because the old bug also occurred on fast links.

**Test.** `a_terminal_block_without_a_certificate_is_replaced_after_an_outage`.
