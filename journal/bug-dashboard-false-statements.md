# The dashboard made false statements

**Found by:** a tester in a browser (a model).

**Symptom:** Observers "missed" every slot; a removed node reported a stall; blocks that the node voted for
were "finalized without this node"; p99 read 60 s where no payment took over 42; "last minute" covered any
gap; a mistyped id was a green account; a change of stake read "stayed".

**Cause:** The page inferred causes from absent fields, interpolated in a bucket of 32 s, and did not read
`retirement`.

**Fix:** It blames only a voter of that slot, has a banner for removal, shows a wide bucket as a range and the
true period, warns for hex without a payment or a balance, and names changes of stake.

**Cost:** None.

**Test:** Six cases in `tests/dashboard/dashboard.test.js`, on edited responses of a devnet.
