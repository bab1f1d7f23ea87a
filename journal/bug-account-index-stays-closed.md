# After three panics, the account index stayed closed until a restart

**Found by** the author of the [panic isolation](bug-account-index-panic.md) (a model), who set that limit.

**Cause.** Each panic leaks one open database, so their number was capped.

**Fix.** From the third panic on, the next opening waits: 1 minute, and four times as long after each further panic. A child process for the database would leak nothing, but needs a protocol for every page and block.

**Cost.** An index that panics at every opening leaks 13 databases in a year, instead of 3.

**Test.** `repeated_panics_delay_the_next_opening_ever_longer`, which replaces `repeated_panics_leak_a_bounded_number_of_databases`.
