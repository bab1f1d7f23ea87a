# Fault tests of lanes, history and lossy links

Model-run tests on real processes of 23796ab. Lanes, incremental backups, state differences, the lock's mirror and coded
datagrams had each been tested or reviewed alone, but not together under random faults with a record that is checked.

## Three ways to pay again

**The zero lane.** A writer took any position, and Rust exports `LanePosition::NONE`. That lane has no record, so its count stays 0.
With 70 operations of 1, TypeScript's writer paid the first 62, failed on the rest, read a count of 0 and began again: 9,486 were paid
in 156 slots. Each round counted as progress, so the timeout never came. Both writers now refuse that lane, as drafts did.

**One name, two lanes.** `pay --name March` trimmed the name and converted it to lower case and NFC. Both libraries hashed it as
given. A payment of 100 by the command, repeated with `writeLane` under the same name, paid 200; with `march` it paid 100. The
libraries now normalize too. Distinct names that differ only in case then share a lane, which gives a mismatch error unless
their operations are equal. That is the safer failure. JavaScript's `trim` removes U+FEFF and keeps U+0085, unlike Rust's, so
the TypeScript client uses the `White_Space` property.

**A payroll of 0.1.3, under another path.** That release paid a link. Its target and a copy were then each paid again: 300 for 100.
The marker lies beside the link, but the log in `--state-dir` has the link's path.

| Option | Verdict |
|---|---|
| Refuse while the log exists | The user would delete it, and with it the check of `--repeat` names. |
| Refuse rows that the log or the statement has | It refuses next month's equal payroll, and needs a flag again. |
| Look for markers beside each path in the log | Chosen. The upgrade step, deleting the markers, stays the same. |

Without the log or a marker, a paid copy and next month's equal payroll are the same input on the same chain, and need opposite
results. The manual has that as a limit.

## Schemathesis

A fixed key and `min_height` replaced invalid values by valid ones, so two routes had to accept 200 for invalid input, and the batch
routes accepted any 200. Hooks now replace only valid values, and a check demands `malformed` for each item that violates the schema.
The schema of the allowance's `total` excluded values from 10^19 on. A first hook kept the percent-encoded spaces around a key,
and Schemathesis then took the changed, valid request for an invalid one. On starved cores its health check `too_slow`
failed the run, so that is off. `above_tip.py` had no upper bound on the height of a 503, and now has one.

## Random faults

A Python checker recorded every answer and replayed the chain. Beside payments, it sent splits and ran two racing writers on each lane.
In five runs, `pay --file` and `writeLane` also wrote shared lanes and were killed at random. One backup of each node was updated in place, and
a third of those commands were to be killed. The fault `damage` flipped, truncated or deleted one lock file, key table, snapshot or header file.

| Seed | Members | Slots | Payments and transactions in blocks | Faults and conditions |
|--:|--:|--:|--:|---|
| 1 | 4 | 45 | 3,974 | kills, damage, a partition |
| 2 | 4 | 230 | 52,390 | wipes, restores, damage, pruning, five changes of the set |
| 3 | 5 | 77 | 10,584 | 80 ms of round trip and 3% loss, with kills and cuts: over 93,000 coded chunks |
| 4 | 4 | 174 | 17,652 | 62-row transactions; wipes, restores and crash loops, with state sync and backfill |
| 5 | 4 | 83 | 35,674 | 1% loss, slow uplinks, Byzantine nodes, cuts |
| 6 | 6 | 74 | 47,965 | 2% loss, kills, wipes, restores, skew, equivocation, four changes |

No operation was paid twice, no client reported an unpaid one as paid, the balances added up to the supply, and every backup could be restored.
Seed 6 had no violation. Runs 1 to 5 shared four cores with other networks, and each reported some. Most came from the checker, which read the
final statuses and audit logs up to 100 s after the chain; that is corrected. The rest were time limits (10 slow 503s, 2 late events, 1 late wait)
while the client's own loop stalled for up to 6 s, so those runs say nothing about latency. Nothing shows that a run reached the limit on missing batches,
an adopted batch or a subscription. A record with three falsified answers failed the new checks.

Of 143 scripts for earlier bugs, 122 passed unchanged, and 8 after their flags, genesis, stop check or parsing were adapted. Twelve test the removed payroll log and its flags, and one
had failed its set-up before. Three of the 122 did not reach their trigger. Two passed again once they did, and the third tests that log too.
