# One lying node decided a command's result although an honest node was listed

**Found by** a tester (a model), with a relay as the first URL and an honest node as the second.

| The relay | Result | Cause |
|---|---|---|
| Withholds the id of two equal commands, and shows each the other's signature | Three payments | The honest node had no receipt, and an error denies nothing. |
| Shows each of them its own signature | One payment, and exit code 0 twice | Only another command's signature was cross-checked. |
| Forwards a transaction with `--name`, and reports it as declined | Exit code 1 and "finalized 0", although all rows were paid | Only a complete lane was cross-checked. |
| Reports another chain id, and a false `finalized` | Exit code 0 without a payment | The first answer defines the chain, so the honest node failed with "another chain". |

**Fix.** The [cross-check](defaults-of-trust.md) covers each of them. A node confirms a signature only with the status `finalized`, for the command's own signature too. A lane's
rejection is compared by its count and by the status of the failed transaction: the count alone is still equal while the liar holds the transaction. Without
a given chain id, a node of another chain denies every result.

**Cost.** With several URLs, one more receipt from each asked node, and a cross-check before a named command's exit code 1. Without `--chain-id`, a list with only one healthy node of the
first chain, and one of another, gives exit code 3 instead of 0.

**Limit.** A node that has received a signed payment can submit it until it expires, also after all nodes have refused it. The libraries cross-check nothing.

**Tests.** The three in `lying_node.rs` that end in `beside_an_honest_node`, and `a_node_of_another_chain_denies_a_result_unless_the_chain_id_is_given`. Each failed before the fix.
