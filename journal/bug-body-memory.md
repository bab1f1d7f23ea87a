# A small chunked change was always refused, and two clients could hold all body memory

**Found by:** a tester of leads and the dependency audit (models).

**Symptom:** A chunked change of 14 KB got 429 on 1 GiB. Two clients' unfinished bodies refused every other
batch until their timeout.

**Cause:** A body without a length leased its route's maximum, and no body could be evicted.

**Fix:** A chunked body leases in steps of 64 KiB. An unfinished body gives way to a client that holds less.
Of the audit's other items, `GET /v1/validators` now runs in a fair queue off the workers. A flood of
connections replaced other clients' idle ones, because its own were too new to count as stalled. The client
with the most connections now loses one first, and one with an eighth of all replaces none of a smaller client.
A flood from over eight addresses that renews all its connections each second still does.

Commit da62d29 let a client replace only its own connections or those of a larger client. It stopped that flood,
and its review (a model) found worse: with the table full of wallets' single idle connections, a merchant with one
open stream got 429 for 10 of 10 requests. It was reverted. By their counts, ten flooding addresses equal ten busy
merchants, so any threshold refuses one or admits the other, and a closed idle connection costs only a reconnect.

**Cost:** A chunked body counts toward the rate only once it has arrived.

**Test:** `crates/api/tests/http/bodies.rs`, `memory::a_flood_of_connections_does_not_close_another_client_s_idle_one`
and `slow_disk::a_slow_summary_of_the_validator_set_blocks_no_other_request`.
The flood from more addresses was [fixed later](bug-waits-exclude-other-clients.md).
