# A slow machine failed the overload test without a fault of the nodes

`promises_hold_under_overload_on_two_cores` failed once in CI with "the load generator did not send and await all scheduled payments". The nodes had kept every promise: lag 1, and no acknowledged payment expired.

**Cause.** The test puts four nodes and the generator on two cores, and schedules 956,620 payments. The drain phase ended at a fixed time after the load, whether or not the generator had finished. Signing is 60% of the generator's time, so the verdict depended on the machine: that one had sent 645,425.

**Fix.** After that time, at which every payment has expired, the run waits for the generator while it still completes submissions. The workload, the seed and every limit on the nodes are unchanged, and the report still states how late the generator was. Beside 12 busy loops on each core the scenario now passes in 515 s, with lag 2; it got 264 s of CPU time.

**Rejected.** A lower rate would change the workload. Skipping payments that have expired before they are signed would remove a load that real overload has.
