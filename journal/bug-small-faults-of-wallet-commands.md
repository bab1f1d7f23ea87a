# Five small faults of the wallet commands

**Found by** a tester (a model), by hand or by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A paid `--split` with a name took a further part, which was paid alone. | A lane accepts appended rows. | An atomic command whose lane has only its first parts is a `lane_mismatch`. | `a_paid_split_takes_no_further_part` |
| Concurrent `draft sign` commands could lose a signature, or fail. | The file was read and replaced without a lock. | They lock its directory, as does `draft merge`. | `concurrent_signers_of_one_draft_lose_no_signature` |
| One invalid byte in `payments.jsonl` hid all later records. | Reading stopped at a line that was not UTF-8. | The line is skipped. | `a_mistyped_id_or_one_of_another_chain_is_not_reported_as_expired` |
| `status --json` with a full output exited with 1 instead of 3. | The write error replaced the verdict. | It is ignored there. | `a_failed_output_neither_aborts_a_payment_nor_denies_it` |
| A URL with `%ff` in its user name logged its password. | The HTTP client leaves credentials that it cannot decode in the URL. | The URL is refused. | `credentials_need_an_explicit_scheme` |

**Open,** by reading only: each decline moves a draft to its next variant, 60 slots later. After two or three declines in one command it has none that nodes accept yet, and exits with 3.
