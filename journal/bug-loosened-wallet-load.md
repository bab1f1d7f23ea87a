# The wallet load lost its connection for each merchant

**Found by.** The review of the tests' history (a model).

**Symptom.** After a failed run, babeeb4 moved all waiting merchants to shared HTTP/2 connections. No test
ran either form of the load.

**Cause.** That run's generators had reached their limit of open files, which says nothing about the nodes.

**Fix.** `clients = "direct_wallets"` is the old load. `"wallets"` stays, because the published figures
were measured with it. The old load passes at 3,000 tx/s too ([figures](earlier-figures.md#the-customers-load)).
It has not run with bursts to 9,000, whose waits exceed one generator's 20,000 file descriptors.

**Cost.** 30 s in CI.

**Test.** `promises_hold_with_one_connection_for_each_merchant`, at 100 tx/s on four nodes.
