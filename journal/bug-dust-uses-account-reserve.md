# A dust flood can block payments to new accounts

**Found by** `scripts/bench-wallets`: 1 of 425 honest payments was refused for 30 s.

**Cause.** Wallets with too little money for an allowance share a reserve.

**Open.** A wallet's first account now has a reserve of its own, so a flood needs about 4,600 funded wallets to block it. Such wallets cannot be told from honest ones, and accounts are never freed, so without fees any bounded reserve can be used up.

**Test.** `known_issue_many_small_wallets_use_up_the_reserves_of_new_accounts`.
