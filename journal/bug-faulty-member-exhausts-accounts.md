# A faulty member could use up all free accounts

**Found by** the review of the journal (a model), by arithmetic: 2 million accounts in 61 slots. The third way below was found during the fix (a model).

**Cause.** Only the entry node checked allowances. A member had three ways around them, each of which gave a nearly empty wallet 10,000 accounts in a pool test:

- Its batches were bound only by the rate.
- Its blocks could hold eight times the rate, in no batch.
- Payments of a sender without an account were charged nothing, not even against `max_accounts`, and became proposable once that sender was funded.

**Fix.** Each node charges an [overdraft](../docs/memory.md#state-limits) to each origin and proposer. It must never stop an honest one:

| What an honest node may admit | Why it fits |
|---|---|
| An allowance that other nodes admit at the same time | Only a debt above two allowances for each member counts. |
| Accounts from the two reserves | They are a quarter of the overdraft, and decay alike. |
| Accounts under a rate that a change then lowers | The used part is kept as a fraction. |
| A faulty origin's batches, in its block | Its blocks and its batches have separate overdrafts. |

An exhausted origin's batches are still stored while their senders are within the allowances.

**Cost.** One look-up for each new account in a peer's batch. No format changes.

**What remains.** By arithmetic, a member without money gets about 65,000 accounts at once, or twice that if it times its batches, and 44,000 a day. The default room then lasts about six weeks instead of four minutes. A restart of the other nodes renews that. With money it gets twice what [simultaneous requests](bug-allowance-granted-again.md) give any wallet. A holder that is one to three blocks behind charges the accounts of a sender that those blocks funded.

**Test.** `a_faulty_origin_exceeds_the_allowances_only_by_its_overdraft`, `a_faulty_proposer_exceeds_the_allowances_only_by_its_overdraft`, `a_sender_that_is_funded_later_does_not_evade_the_overdraft`, `simultaneous_requests_do_not_use_the_overdrafts_of_honest_origins`.
