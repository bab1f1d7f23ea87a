# Payrolls, and other commands that could lose money

On 6266c6c, a copy of a paid file of three rows paid all three again, and `ADDR,Rossi, Bob,1042,2500` under `recipient,name,employee_no,amount,note` paid 1,042. Both exited with 0.

## Where the record lives

| Option | Verdict |
|---|---|
| `FILE.state`, as before | Any other path pays again. |
| Beside the key file | Secret mounts are read-only, and a copied key has the same fault. |
| Ask the chain, with a reference derived from the row | Needs an observer with the account index and unpruned history, and misses payments in flight. |
| One log for each payer and chain, in the user's state directory | Chosen. |

The chosen option has a fault that the old one lacked: a container with a mounted payroll directory and a new home directory would pay again. A marker beside the file therefore names one payment that the log must have. A copy of the file alone on another machine is still paid again; only the chain could prevent that.

## Whether an equal row is the same debt

No rule can tell February's payroll from a copy of January's. Skipping every known row would leave all salaries unpaid with exit code 0, and refusing every overlap would make an added row need a flag. Rows are skipped without a flag only if the file has *all* paid rows of the earlier one and that is under 12 hours old, or if it repeats the last command for its path. Everything else is refused with both flags named.

`--repeat` takes a name, because a plain switch cannot be resumed: after an interruption, the same command would pay a third time. Two names could sign an equal row with a reference in one slot, which is one payment, so the second takes the next expiry slot.

Old state files are imported from the payroll's whole directory, which covers a renamed file. A half-paid February would then take January's payments for its unsigned rows, so a file with a state of its own ignores the other imports.

## Commas

A row that omits its last column can contain an unquoted comma and still fit the header. Refusing every row with two text fields before the amount and a number after it would refuse ordinary exports (`first,last,amount,number`). So a comma followed by a space is always refused there, and one without a space unless all rows, at least two, have that form. A file in which *every* row is `Rossi,Bob` without a note is still misread; `--expected-total` catches it. Of 61 generated variants of a payroll (encodings, delimiters, number formats), 43 gave the expected result, 18 were refused with their cause, and none was misread.

## Smaller faults

- **Mistyped ids.** An id has no checksum, and no node can tell a typo from a payment that was never included. Another wording alone would leave scripts with `expired`, so `status` says it only for an id that `pay` recorded.
- **Overwritten files.** Recognizing secrets would protect only them. An output replaces only an earlier version of itself.
- **Another node's old directory.** `watermarks export` refuses it if another node proposed the block of its last proposal. That also refuses a backup proposer whose block lost, until it has been started once.
- **Approvals.** Nodes verify without the cofactor, and `@noble/curves` with it. Changing the nodes would change block validity, so TypeScript computes their equation. It had accepted 7 of the 8 invalid test vectors. We expected the nodes to accept non-canonical keys; the shared vectors showed that they do not.
