# Under tolerated skew, acknowledged payments expired

**Found by** a tester of the core (a model): 13 and 15 payments on an idle network, with clocks at -900, 0, 0 and +900 ms.

**Cause.** The slow node acknowledged until 1.5 s before the expiry slot by its clock, and the fast one had built that block 1.8 s before. Holders granted until the slot began.

**Fix.** A holder denies a batch within 1.2 s of its earliest expiry slot. Every quorum has a clock at or after the median, and no proposer is over 1 s ahead of that. A margin of 3.5 s at the origin was rejected, because it refuses those payments on exact clocks too.

A tester of admission (a model) found that the denial then gave 504 to 13% of another client's payments, which shared those batches. Payments that expire within 3 slots now have a stream of their own. Sealing at each change of kind would let a client force one batch for each payment.

**Cost.** A payment at the margin gets 504 if skew and delay exceed 300 ms, and so do the others of its batch.

**Test.** `a_slow_clock_acknowledges_no_payment_whose_last_block_a_fast_clock_has_built` and `a_denial_for_a_near_expiry_leaves_no_other_payment_undecided`.
