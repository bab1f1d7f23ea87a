# Smaller faults of the wallet commands

**Found by.** The client review (a model).

**Symptom.** A closed standard error aborted a payroll. A cut-off node's wrong clock made every payment
fail. A usage error printed a URL's password, and nothing with `--json`. `receipt fetch` called a
mistyped id expired. A TypeScript cursor with a string height delivered nothing.

**Cause.** `eprintln!` panics; the first status gave the clock; the parser quotes arguments; a node
cannot tell a mistyped id; the height was never checked.

**Fix.** Diagnostics ignore write errors. Signing prefers a node without a diagnosis. A usage error is
produced again from redacted arguments, because it may quote any part of one. The message and the cursor
name the cause.

**Cost.** While the first node has a diagnosis, signing takes up to a quarter of a slot longer.

**Test.** `bin/slotfin/tests/operations/verdicts.rs`, and the `verdicts` tests of both libraries.
