# Payrolls on lanes, and signing hours apart

## The problem

A plain payment has no idempotency key, so `pay --file` had to infer from outside which rows were paid: from a log for each
payer, markers beside the file, a scan of the payer's statement, and row matching with five flags for the cases that it
could not decide. That was 2,500 lines without tests. Fourteen [bug entries](bugs.md) are about it, and several of them paid a row twice
or skipped one. Each fix added a rule. A first payroll also waited 17 slots (68 s) for payments that another program might have in transit.

The question "is this row paid?" has no sound answer outside the ledger, because a payment in transit is visible nowhere.

| Option | Verdict |
|---|---|
| More rules around the [log](payrolls.md) | Every review had found another way to pay twice. |
| A key for each row, which the ledger remembers | Any order and any edit would work, but each row stays in the state for ever. |
| A counter for each name | One record, but it cannot tell an edited or a different file from the paid one. |
| A counter and a running digest: a [lane](../docs/transactions.md#lanes) | Chosen. One record, and the digest shows whether a file starts with the paid rows. |

The cost is that paid rows must stay first and in order; a sorted copy is refused. The command is now 650 lines and the writer 470, which refunds, mints
and drafts use too.

## The writer

A round reads the lane, sends the rest, and ends at its first transaction that is not finalized.

| Question | Decision |
|---|---|
| Send requests in parallel? | No. A request that overtakes its predecessor across a block's boundary is declined with all later ones, and recipients would see those rows. Each request waits for the previous acknowledgement, and its size doubles to 64 transactions while that takes under a tenth of a slot. |
| Which failure ends a round? | The first in lane order. The first to arrive may be the `lane_conflict` behind the real cause, for ever. |
| When is a row unpaid? | Once the lane stands at the failed transaction, and everything that was sent is terminal. Without the second condition, the property test fails at seed 3: an earlier round's copy was still in the pool. |
| Is a decline a cause? | Only if it is newer than the round's read of the lane. A rerun can sign the id that an earlier command had declined, and gets that old status. A draft does so for 60 slots. |
| A transaction exceeds a limit of the chain | Its size is halved, unless the caller asked for atomicity. |

The property test runs up to five commands for each of 400 seeds against a model of the routes, in 2 s: edited, copied, concurrent and killed, with
stale reads, lost messages, freezes and too little money. With the digest comparison removed, it fails at seed 10.

## Measured

A wallet's first payroll to existing accounts, from the command's start to its exit, with the balance checked. Four nodes with 16 validators and the command shared
four cores of a busy machine (load average 95 to 257), without other traffic. Three runs of each, alternately; 10,000 rows started in each quarter of a slot, and 100,000 in two.

| Rows | Commit 0dbdeb2, release build, without its 68 s wait (s) | Lanes, development build (s) |
|--:|--:|--:|
| 10,000 | 3.8 to 11.5 | 2.2 to 5.6 |
| 100,000 | 37.3 to 63.2 | 17.4 to 28.1 |

With lanes, 10,000 rows shared one block in all 12 runs, and no transaction was declined. 100,000 rows took four or five blocks, because at most 32,000 entries are in flight. The
two runs above 20 s had the highest load. The builds differ and the machine was noisy, so these are bounds, not a ratio. Of 61 generated variants of a payroll file, 43 gave the
expected result, 18 were refused with their cause, and none was misread, as before.

## Refunds

We considered `pay --to --name refunds --index K`, with the shop's outbox giving the index. If the lane is past `K + 1`, nothing shows that position `K`
was this refund, so exit code 0 would be a guess again. The command therefore takes one name for each refund. The libraries take a stored
position and the rows after it, which can always be compared.

## Names

Two spellings of a name are two lanes, and pay twice. The command line trims a name, lowers its case and normalizes it to NFC, because
macOS and Windows can produce different bytes for `März`. The libraries hash a name as it is, since programs use case-sensitive ids.

## Signing hours apart

A transaction is valid for at most 150 slots, and its signed message names its signers. People who sign on separate machines know neither when
the last will sign nor who.

| Option | Verdict |
|---|---|
| One expiry slot, hours ahead | It can be submitted only in the 10 minutes before that slot, however early all have signed. |
| A longer lifetime for transactions with a lane | Ids are kept until they expire, and the rule is one of consensus. |
| Leave the signers out of the message | Anybody could then make new ids from one intent by adding or removing a signature. |
| Sign every variant | Chosen. A key signs each minimal subset that has it, with an expiry slot every 60. The lane lets one variant apply. |

For 2 of 3 and a day, a key makes 722 signatures, or 100 kB. Every 120 slots would halve that, but then no second variant is always within 150
slots to replace a declined id. A declined draft stays valid, so cancelling one means using its lane position.

## The earlier release

Lanes do not know its payments, and importing its log would have kept the guessing. Its command lines now fail with the upgrade step, and so does a file beside
its markers, or a name that its log has for `--repeat`: swapping one flag for the other is the likeliest mistake. Derived references are unchanged. In four
runs with and without its flags, 353a9c9 found a lane's rows in the statement and sent nothing.

## Two faults that a tester found

**A count that the lane did not support.** A file of 100 rows ran beside its appended version of 130. All 100 were paid, but
the command reported `failed` with a count of 62 or 0, which was its last progress before the mismatch. The model tests
had checked only that no reported row is unpaid. A lane has one digest, so a lane that is longer or differs says nothing about these
rows. The rule is now that a result has counts only if the lane equals a prefix of the rows and nothing that was sent can still apply.
A mismatch after the start is undecided, and no undecided result has counts. That also removes the count that a false lane gave
under `--genesis`. TypeScript's `LaneError` had the same stale `progress`, and now has it only for `rejected`.

Rejected by reasoning: proving that the 100 rows are a prefix needs the 30 others. A lane names only its last transaction, so the
client would have to search the payer's whole statement.

**A symbolic link hid the records of an earlier release**, and its payroll was paid again. The check now covers the directory of
each link's target. [A later test](fault-tests-of-lanes-and-history.md) added the directories that the earlier release's log names.

## The present details of the commands

- `pay --file` looks for an earlier release's records beside the file, and beside each payroll that `--state-dir` records. It also refuses a recorded
  name of `--repeat`. Without these records, a paid file is paid again: the chain shows the same for it as for next month's payroll with equal rows.
- Overlapping commands leave `declined` copies of rows in statements.
- With `--json`, the result has `status` (`finalized`, `failed` or `undecided`), `row_count`, `total`, any `error`, and `finalized_count` unless it is undecided.
- A transaction names its signers and lasts 10 minutes. So in a draft, a key signs a variant for each sufficient group and every 60 slots.
