# An exhausted allowance was reported as transient

**Found by** a tester (a model). The refusal lasts for hours, but had `Retry-After: 1`, and named `max_accounts` although `max_new_accounts_per_slot` determined it. A payroll passed `--dry-run`, paid 205 of 300 rows, and retried the rest for three expiry periods without a word.

**Cause.** Every `overloaded` was treated as a full queue. Three state limits outlast the next block:

| Limit | `retry_after_s` |
|---|---|
| A sender's allowance | The first decay step that admits one account, by binary search. The message names the parameter that determines the allowance. |
| `max_accounts`, reached by the finalized state | 3,600, which is nominal: only a change raises it |
| `max_unexpired_ids` | The first slot at which enough ids have expired for the payment's remaining lifetime |

Each is the earliest time: other senders may use the room first.

**Answer.** The status stays 429 and the code `overloaded`, with the true `Retry-After` and a new field `retry_after_s`, which also reaches the items of a batch. A new code was rejected, because released Rust clients fail to parse one and then report the whole batch as undecided. They ignore the field, retry for 30 s as before, and print the new message.

**Clients.** A refusal for more than 30 s is conclusive, like `insufficient_funds`, and has the same safeguard: a stored payment counts as refused only by a node that has finalized the current slot.

**Payrolls.** `POST /v1/accounts/{key}/allowance` returns how many recipients have no account, and how many accounts the sender may create. `pay --file` asks before it signs, also with `--dry-run`, and sends nothing if they do not fit. An allowance falls with the balance, so a payroll that spans blocks can lose some. Checking against the balance after the payroll would refuse a wallet that was funded with exactly the total, although one block usually takes all its rows. That case gets a warning instead, and a row that is refused later ends at once with its cause.

**Test.** `an_exhausted_allowance_names_its_limit_and_the_time_of_its_return` runs the chain until the stated time, and checks that the refusal ends in that slot and not before. `a_refusal_for_unexpired_ids_names_the_time_at_which_they_expire` does the same for ids.
