# `archive verify` timed out on a large `accounts.bin`

**Found by** a tester (a model), with 2 million wallets and a server below 9 Mbit/s.

**Cause.** The file was read in one request, into memory, and the timeout of a whole file assumed at most 4 MiB.

**Fix.** It is hashed in ranges of 4 MiB. A large genesis or index had the same timeout, so a response now has 30 s plus the time of the bytes
received so far at 100 kB/s, and may be silent for 30 s.

**Cost.** One request for each 100,000 wallets.

**Test.** `large_opening_balances_are_verified_in_bounded_reads` and `a_file_of_any_size_may_arrive_at_the_minimum_rate`.
