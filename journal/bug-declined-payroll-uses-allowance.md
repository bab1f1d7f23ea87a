# Open: a declined payroll uses up its allowance

**Found by** a tester (a model). A payroll to 200 new accounts was declined for a lane conflict. The sender's `available_count` fell from 281 to 79, and the repetition got 429 with a wait of four hours.

**Cause.** `reserve_item` charges the allowance at admission, and `finish_scan` drops an unused reservation without a refund. Payments that expire in an outage are charged in the same way.

**Fix to try.** Keep the payer and the charged reserve with each reservation, and refund both when it lapses. The usage may have followed the sender's money by then.

**Test.** `known_issue_a_declined_payroll_uses_its_allowance` in `slotfin-mempool`.
