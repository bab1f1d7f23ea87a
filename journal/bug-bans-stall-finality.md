# Bans outlived their keys and stalled finality

**Found by.** A review of open leads (a model), on real processes.

**How it showed.** Once all live nodes had been banned, the lag reached 13 to 25, although their keys were rotated.

**Cause.** Bans were kept by node index, for good, and for any share of stake.

**Fix.** A ban ends with its proposal key, also across a restart. Banned proposals are ignored only while unbanned live peers hold over a third.

**Cost.** A change of keys lifts a ban.

**Test.** `crates/replica/src/replica/tests/bans.rs`. The restart has no test of its own.
