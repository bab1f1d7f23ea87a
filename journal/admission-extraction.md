# Admission as a part with private state

**Problem.** Admission was a struct with public fields inside `Pool`, which had 31 fields and 11 files. Six of those files read or wrote its fields, in 16 places outside its own file, and its checks read nine other parts of the pool. Three coming changes needed the same decisions with other inputs: overload control, acknowledgements of a peer's batch, and transactions of up to 64 entries.

**Design.** `admission::AdmissionControl` owns the usage tables, the reservations and the allowances, and makes three decisions: a submission, a grant and a peer's batch. It reads the rest of the pool only from a `PoolLoad`, a copy of 15 values that `Pool::measure_load` takes in constant time.

- Checking and charging are separate. `check_submission` takes `&self` and returns a `Permit`, and only a permit can be charged. The check before the signature and the one after it are the same call.
- A permit carries a `Usage`: payments, id slots and accounts. The grant window charges that, and any capacity takes it whole, as a transaction needs.
- `FinalityMonitor` has the checkpoint and the quorum. `AdmissionScan` is the part of the scan after a finalized block that admission owns.

| Option for the input | Result |
|---|---|
| A struct of references to the store, the sealer and the block limit | Rejected by argument: a method that builds it borrows the whole pool, so each caller that charges would build it by hand. |
| A trait that `Pool` implements | The same borrow, and the dependency stays hidden. |
| A copy of the values | Chosen. Only the tiers of minimum shares still read the store, and only under a full backlog. |

**Names.**

| Before | Now |
|---|---|
| `Debts`, `SavedDebts` | `AllowanceUsage`, `SavedAllowanceUsage`. The files keep the name `debts`. |
| `Survey` | `HolderSample` |
| `Sweep` | `StateScan` |
| `place_payment` | `admit_submission` |
| The pool's `Grant` | `BatchGrant`. Only the pool's rule keeps the word. |

**Check.** The JSON reports of `simulate --random` are byte-identical to those of 353a9c9 for seeds 0 to 99, and for 100 to 199 with `--changes`.
