# A wallet with a balance of 1 filled the pool's memory

**Found by.** A tester (a model). With the budget of a 1 GiB machine, one wallet's splits were admitted first in each slot, and half of all other
payments were then refused for memory.

**Cause.** Block space, ids and accounts were shared by rank, but memory by arrival. Nobody is refused for rank below 245,760 waiting entries, and this
budget holds about 220,000. Copies at many nodes have the same effect with any budget.

**Fix.** Memory is a fourth `Resource`. Its fill is the used fraction of what the node may store, from which `has_capacity` now follows too. Below
five eighths nobody is refused, as for the backlog. That is under the level of the reserve, so tiny wallets keep their payment a minute.

Rejected: lowering the backlog's unranked level on small machines. Copies take memory but are no backlog.

**Cost.** On a machine of 1 GiB, senders of the worst rank are refused from about 137,000 stored entries instead of 220,000.

**Test.** `a_dust_flood_leaves_the_pool_s_memory_to_ordinary_and_to_tiny_wallets`.
