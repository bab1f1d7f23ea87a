# A small chunked change was always refused, and two clients could hold all body memory

**Found by:** a tester of leads and the dependency audit (models).

**Symptom:** A chunked change of 14 KB got 429 on 1 GiB. Two clients' unfinished bodies refused every other
batch until their timeout.

**Cause:** A body without a length leased its route's maximum, and no body could be evicted.

**Fix:** A chunked body leases in steps of 64 KiB. An unfinished body gives way to a client that holds less.
Of the audit's other items, `GET /v1/validators` now runs in a fair queue off the workers. A flood of
connections replaced other clients' idle ones, because its own were too new to count as stalled. The client
with the most connections now loses one first, and a client replaces only its own or those of a client with
more. The first version applied that only from an eighth of all connections, which a flood from ten addresses
stayed below.

**Cost:** A chunked body counts toward the rate only once it has arrived. At the connection limit, a client may get 429
while smaller clients keep idle connections, until their timeout.

**Test:** `crates/api/tests/http/bodies.rs`, `memory::a_flood_of_connections_does_not_close_another_client_s_idle_one`
and `slow_disk::a_slow_summary_of_the_validator_set_blocks_no_other_request`.
For several addresses: `memory::a_flood_from_ten_addresses_does_not_close_an_idle_connection`.
