# A blocked signer was reported as signing

**Found by.** The field review (a model), on real processes.

**How it showed.** The volume of `audit_log` stopped accepting writes. The node reported no blocker, so the rolling upgrade stopped the next node and halted the chain.

**Cause.** The status reflected R7 and R9, and not whether signatures returned. It also omitted the wait of R7.

**Fix.** `signing_blocker` is `stalled` if the signer returns nothing for 2 slots, which also withdraws the node from duties, or if the node neither votes nor locks for 3. It is `recovering` during the wait.

The first version counted only released votes. Adversaries that withhold their votes then reported themselves, which made their tests easier.

**Test.** `crates/replica/src/replica/tests/stalls.rs`.
