# A node that altered a receipt made one `pay` command pay any number of times

**Found by** a tester (a model). A relay changed one digit of the signature in each receipt. `pay --uri` and `pay --split` each paid four
times, with exit code 0.

**Cause.** A command signs again if its id is finalized with [an equal command's signature](bug-equal-payments-in-one-slot.md). It took any
bytes that differed from its own for such a signature, and the loop had no bound. `status` believed the same bytes.

**Fix.** The client accepts another signature only if it is valid for that id, which needs the secret key. Otherwise it asks the next
node, and the command ends with exit code 3. Both kinds of command share `SigningAttempts`, which signs at most six ids.

A valid signature is not yet a finalized one. If two equal commands submit to the same lying node, it can show each the other's signature,
and both sign again. With the old search for an unused id, the node could steer both to the same id each time. A later attempt now draws
one of 64 expiry slots and asks no node about it, so the node can repeat the trick with a probability of 1 in 64.

| Option | Why not |
|---|---|
| Verify the whole receipt | It needs genesis, which these commands lack and no node serves. |
| Sign again only if the other signature is the greater one | It is sound: some command stops at each id. But half of all honest collisions would end undecided. |
| Never sign again | Two equal commands would pay once, which was a bug too. |
| A random lane | It stays in the state for ever. |

**Limit.** Two equal commands without `--name`, in one slot, with different state directories and through the same lying node, can make three
payments, unless they [list an honest node too](defaults-of-trust.md). A single command cannot pay twice.

**Cost.** One signature check. A second attempt expires up to 63 slots later.

**Test.** `a_receipt_with_a_forged_signature_causes_no_second_payment`.

**Review** by a tester (a model). A single command never paid twice. The limit was understated: an honest second URL did not prevent the three payments, which
[is fixed](bug-one-node-decides-beside-honest-one.md). With the lying node alone they remained,
until [genesis came from the node](bug-only-node-causes-third-payment.md). Without a proof, a command cannot tell a finalized signature from a withheld one, so it either pays again or
leaves honest collisions undecided. A fixed sequence of ids does not help: the node repeats the exchange at each id, which looks like a third command. Genesis would decide it, so this limit
is a choice and not an impossibility.
