# A valid draft was refused: after a key's replacement, and in its last 15 slots

**Found by** two testers (models). A signer signed a draft and was then replaced. Two current signers had signed too, but `draft submit` failed with `unauthorized`.
A draft also counted as expired 15 slots before the time that `draft show` prints.

**Cause.** The draft always used its first complete subset. And it compared its last slot with the default expiry slot, not with the current one.

**Fix.** `select_signatures` keeps a complete subset that the current signers accept. `draft submit` and TypeScript's `writeLane` call it. A Rust program
calls it itself, because its writer takes any signer and reads no account. In its last slots, a draft gives its last variant.

**Cost.** One read of the account.

**Test.** `a_draft_is_submitted_without_the_signature_of_a_replaced_key`, `a_draft_is_valid_through_its_last_expiry_slot`, and the same two in TypeScript.
