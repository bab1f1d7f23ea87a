# A burst with a near expiry made voters reject every honest block

**Found by** a tester (a model), by reading and then on 6 real nodes with blocks of 1,000. One client had 500 payments acknowledged that expired in the next slot, and 600 with a distant expiry. Each other node then got one payment. In three of four such slots, the five payments missed the block, and every voter logged `a block omits payments` for the first proposer and for all backups: 85 verdicts. With a distant expiry for the whole burst there was none.

**Cause.** A granted batch that expires in the block's slot is urgent, although it is new. Urgent batches counted toward the first quarter and the first half of the block, so from half a block on no phase shared by stake ran, and the rest went to the older burst. Voters excuse the shares only behind an old backlog.

**Fix.** The quarter that is shared by stake now follows the urgent batches that expire. Grants limit those to 60% of a block beyond the origins' shares, so the quarter fits. Letting voters count expiring batches as a backlog was rejected: a censor could send them too, and the payments would still be late.

**Cost.** Beside expiring batches, other due ones can lose a quarter of a block to the shares, as they already could without them.

**Test.** `an_expiring_burst_leaves_the_shares_that_voters_require`, which fails without the fix. On the 6 real nodes, no verdict and no late payment remained.

**Still open.** A proposer of 0.2.0 has no such quarter. With an expiry two slots ahead, the three new voters of six rejected its block. That block was finalized in its slot, and nobody was demoted. No test.

Expiring batches that nobody grants are [a separate bug](bug-faulty-origin-displaces-required-backlog.md).
