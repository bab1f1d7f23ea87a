# A faulty origin made voters reject honest blocks for a displaced backlog

**Found by** a tester (a model), on 10 pools with blocks of 1,000. An honest origin had a backlog, and a faulty one sent 750 expiring payments too late for a grant. Voters rejected the honest proposer's block.

**Cause.** Unless a quarter of a full block was old, voters required every old batch, also beyond its origin's share, because the second half of a block goes to the oldest batches. The selection does not guarantee that. Expiring batches precede that half, and "oldest" is the proposer's order of arrival, which no voter knows.

**Fix.** In a block that is at least half full, voters require only payments within an origin's share. The selection is unchanged.

| Option | Result |
|---|---|
| Place the oldest batches before the expiring ones | Not tried. A payment that a quorum granted and the proposer denied could expire. |
| Excuse the backlog only behind a quarter of old or expiring batches | Rejections fell from 36 to 0 in 180 cases of expiry, time, recipients and size. In 120 further cases, 2 remained: batches with a distant expiry and a false seal reached six of ten nodes first, and were never expected. It also stops no censor, whose dust can expire. |
| Require only the shares | Chosen. No rejection in those 120 cases. |

**Cost.** With half a block of dust, faulty proposers can delay an origin's payments beyond its share until an honest proposer's slot. Before, that took a backlog of dust, and the delay was otherwise one slot. Payments within the share, and blocks under half of the limit, are judged as before.

**Test.** `voters_accept_a_block_whose_backlog_is_displaced_by_expiring_batches` and `voters_accept_a_block_whose_backlog_is_displaced_by_older_batches_without_a_quorum` fail without the fix. `expiring_batches_excuse_no_omission_within_a_share` checks the remaining requirement. Neither the bug nor the fix has run on processes.
