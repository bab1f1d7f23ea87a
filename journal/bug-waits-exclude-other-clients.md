# Idle waits from two addresses excluded all other clients

**Found by.** A tester (a model). Two addresses held 2,557 waits or streams at a node of 1 GiB. Every other client then got 429, and so did
followers and the operator, while `/health/serving` stayed 200.

**Cause.** A new connection replaced only a stalled one, and a connection with a complete request is never stalled. One client may have
three quarters of the table, so two fill it.

**Fix.** If no stalled connection is eligible, a newcomer replaces the oldest request of the largest client, provided that this has at
least two connections more. Any request qualifies: with a minimum age, short waits would do the same harm. A proxy's connections are exempt, because its users share
them and have their own limits. Beside `api.tls`, a client of `api.listen` needs no such difference, so even a flood of one connection from each of many
addresses leaves the operator a way in. A fixed reserve would have cost the public listener connections at all times.

The same change closes the opposite fault, that a flood from over eight addresses replaced other clients' idle connections. A newcomer now
replaces only a stalled connection of a client as large as itself, or as the owner of the median connection. The first condition alone would
keep a merchant with five connections out of a table that is full of idle wallets.

**Cost.** The evicted request gets a reset, not a 429. The scan of a full table, at most ten times a second, sorts all connections instead of the stalled ones.
With as many addresses as the table has connections, a flood still excludes new clients of the same listener.

**Test.** `the_waits_and_streams_of_two_clients_exclude_no_third`, `the_operator_is_served_while_public_streams_hold_all_connections` and
`a_flood_from_ten_addresses_does_not_close_an_idle_connection`.
