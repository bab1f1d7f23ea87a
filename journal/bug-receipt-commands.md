# `receipt` showed a seizure as a payment, replaced a valid receipt, and printed a password

**Found by** testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `verify` printed a seizure exactly like a payment that the victim had signed. | The output omitted the row's kind. | It has `kind` and `transaction_id`, and the text says `seized`, `minted` or `burned`. | `the_receipt_of_a_seizure_is_not_shown_as_a_payment` |
| A second `fetch --out` replaced a valid receipt by an altered one. | Any receipt of the same id counted as newer. | The file is kept. | `a_fetched_receipt_replaces_no_earlier_one` |
| `fetch --archive user:password@host` printed the password. | Without a scheme it was a directory, which errors quote. | It is an invalid URL, also in `archive_urls`. | `an_archive_url_without_a_scheme_is_refused_without_its_password` |
| With `--genesis`, a paid name whose receipt was pruned or older than the checkpoint advised a repetition for ever. | Every failed proof had the same advice. | The exit code stays 3, because a node can fake both causes, but the message names the commands that end it. | `a_name_that_is_too_old_for_a_proof_does_not_advise_a_repetition` |

**Cost.** A directory such as `a:b@c` must be written `./a:b@c`.
