# A failure while the chain loaded locked out the previous release

**Found by** the author of the [earlier fix](bug-refused-start-raises-format.md) (a model), by reading.

**Cause.** A start renamed the format marker before it loaded the chain.

**Fix.** A start, and `accept-checkpoint`, now leave format 3 until the chain and the intake log have loaded. Loading writes only files that format 3 has in the same form, or that its release ignores: the lock's mirror, `served-parents`, `debts` and caches. A trial load on a copy-on-write view would cover every format, but doubles the start of a large state, and a second load can still fail.

**Not covered.** Formats 1 and 2 become 3 before the load, because their releases cannot read the new `node-record`.

**Cost.** None.

**Test.** `refusals::a_failure_while_the_chain_loads_leaves_data_format_3`, and its `known_issue_` for format 2.
