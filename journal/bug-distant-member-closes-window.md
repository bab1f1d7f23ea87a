# One stall of a distant member limited admission for good

**Found by** a tester (a model), in a review of [admission that follows the slowest member](overload-on-uneven-machines.md), in virtual time. No release has the bug.

One member of four confirms each batch after a constant delay, which is a second longer for one slot. A long path or a slow fsync gives such a delay. 57,600 payments a second are offered.

| Delay, ms | Admitted 11 slots later | With the fix |
|--:|--:|--:|
| 450 | 57,600 | not rerun |
| 550 | 30,240 | 57,600 from the third slot |
| 700 | 12,240 | the same |
| 950 | 10,080 | the same |
| 1,100 | 57,600, as it counts as faulty | unchanged |

**Cause.** A window begins at a delay of 1 s, and any delay over 0.5 s prolonged it. It holds 0.5 s of the member's rate, so with a longer round trip it shrank toward the floor. A member with a delay under 1 s never counts as faulty, so nothing ended that.

**Fix.** A delay under 1 s prolongs the window only if a confirmation of the last 2 slots met the target. Otherwise the window has no effect on the delay, and lapses.

The first attempt raised the target by the member's shortest delay. That failed for a path that became longer later, and held members with 1.0 to 1.1 s at half the rate.

**Cost.** None was measured: the rates behind a member that lacks CPU are the same in the pool's tests.

**Test.** `a_distant_member_limits_admission_only_shortly_after_a_stall`.
