# Many observers acknowledged more than the blocks carried

**Found by** a tester of the core (a model), with no fault. Four members and 24 observers acknowledged 1,133 payments for one block of 1,000, and 165 expired. With 60 observers, 167 were late.

**Cause.** Under any backlog, a holder grants each origin its share. Observers and very small members have a minimum share, and the sum of those had no bound. The limits for a near expiry assumed that all shares add up to 1.

**Fix.** The origins with a minimum share together get a quarter of the reserved space, which is one such share for each member. Each counts with at most its own share, so one flooding observer does not exclude the others. The limits for a near expiry fell by a 13th, so that they fill one block together with that quarter.

One common share for all observers was rejected by argument: a flood at one would have given 504 at all.

**Cost.** Behind a backlog of 1.75 blocks, or of 0.61 for a near expiry, many busy observers get 504 where they got 202.

**Test.** `many_observers_are_granted_no_more_than_the_blocks_carry`. `an_observer_keeps_its_share_beside_the_flood_of_another` guards the other side.
