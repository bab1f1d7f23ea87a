# Many observers acknowledged more than the blocks carried

**Found by** a tester of the core (a model), with no fault. Four members and 24 observers acknowledged 1,133 payments for one block of 1,000, and 165 expired. With 60 observers, 167 were late.

**Cause.** Under any backlog, a holder grants each origin its share. Observers and very small members have a minimum share, and the sum of those had no bound. The limits for a near expiry assumed that all shares add up to 1.

**Fix.** The origins with a minimum share have common limits, in tiers. The first has one such share for each member. Each further tier has a 16th of the share for four times as many origins, so all together are a third of the reserved space. Only payments that were granted through a share count, so a flood far above its own takes none from the others. The limits for a near expiry fell by a tenth, so that they fill one block together with that third.

**Failed attempt.** The first rule had one tier, and counted each origin's waiting payments up to its share. As many flooded observers as members filled it, and a tester (a model) got 504 for 56 to 71% of the single payments at an idle observer. With the further tiers, it was still 38%. One common share for all observers has that defect from one flood on, and was not built. Equal parts for all waiting origins have no bound, because earlier grants stay: they add up to a harmonic series.

**Cost.** Behind a backlog of 1.75 blocks, or of 0.6 for a near expiry, more observers than members can no longer all use a whole share. The others get 504 for what exceeds a 16th of it. A restarted holder forgets which batches it granted through a share, as it forgets its grants.

**Test.** `many_observers_are_granted_no_more_than_the_blocks_carry`. `an_observer_keeps_its_share_beside_more_floods_than_members` and `an_idle_observer_is_granted_a_payment_after_others_have_used_the_first_tier` guard the other side.
