# Two equal transfers that a library signed in one slot were one payment

**Found by** the client review (a model); the manual had a warning.

**Cause.** Equal fields and an equal expiry slot are one id.

**Fix.** A client remembers a hash of each id that it has signed until that id expires, and gives an equal payment or transaction the next free expiry slot. After
128 of them it refuses. A random expiry slot would also separate clients, but collides once in 135 pairs, and delays each `expired` by minutes.

**Limit.** Two clients, as in two processes, still sign one id. They can give each debt its own reference, use a lane, or compare signatures as the
[command line](bug-equal-payments-in-one-slot.md) does.

**Cost.** About 16 bytes for each payment of the last 15 slots.

**Test.** `equal_transfers_of_separate_calls_are_separate_payments`, in both libraries.
