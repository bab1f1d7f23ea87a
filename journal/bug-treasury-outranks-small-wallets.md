# Small wallets were refused beside a treasury

**Found by** the review of open leads (a model): together they could create 512 accounts, and were refused with blocks 68% full.

**Cause.** A rank divides by all money, idle money included, so every ordinary wallet ranked as dust.

**Fix.** Nobody is refused for its rank below 15/16 of a block. A second reserve takes the first account of any sender.

Ranking by the money of recent senders was rejected by argument: a flood alone would have the best rank, and fill the backlog before anybody else came. Opening the one reserve to every first account would let dust take it from better ranks.

**Cost.** A dust flood fills 0.94 of a block instead of 0.8, and can create up to 4,096 more accounts, and 2,700 more a day.

**Test.** `each_small_wallet_beside_a_treasury_can_create_an_account` and `small_wallets_beside_a_treasury_are_refused_only_once_a_block_is_nearly_full`.
