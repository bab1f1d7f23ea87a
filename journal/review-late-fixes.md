# Review of the fixes that other reviews caused

A tester (a model) who wrote none of them ran 31f36bac on processes, each case once and without a control. It found no fault.

| Fix | Result |
|---|---|
| 8ec0d83d, keys without an index | A start with wrong keys left the directory unflagged, and a later rollback was still flagged. |
| 30da2725, 78bea2f5, restored processes | Beside peers of 0.2.0, a resumed original and a trial copy exited with 3, and the replacement stayed. |
| 16706402, the lock's duplicate | Eight kills, five with a damaged file, set no flag. 0.2.0 started on the directory without one. Power loss was only read. |
| ef8f4e28, cross-checks | Ten honest commands had the right exit codes. Beside a paused node they took up to 15 s. |
| 901b51e1, the wait after a long outage | Finality resumed in 2.6 to 3.4 slots. A clock jump stood in for the outage. |
| a73c15c0, backfill below unlinked blocks | Payments got `syncing` until headers linked them. The dropping of a backfill's remainder has no test. |

The tests that these fixes changed are as strict or stricter, except that of 901b51e1. Its latest correction fell from 7 to 3.8 s after the start, and the case of 7 s is now a known issue.
