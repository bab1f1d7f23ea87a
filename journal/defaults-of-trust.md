# What the wallet commands trust by default

## The problem

A review of the known issues (by a model) found options and warnings in place of safe defaults:

1. Without `--chain-id`, the first node to answer defined the chain.
2. Without `--genesis`, one node could fake exit code 0.
3. `receipt verify` passed any paid receipt.
4. A name paid again on a chain that was started from `export-balances`.
5. A name paid again a file that a release without lanes had paid, if its marker and log were absent.

A command knows only its arguments, its state directory and the nodes' answers. If two situations are equal in all three and need different
results, no default is right for both. Each case below is fixed where the three differ.

## Decisions

**1. A sender stays on its chain.** The state directory records the chain on which each sender signs. Without `--chain-id`, `--genesis` or a URI's
chain, another one is refused. Devnet wallets are exempt, because every new devnet has them. The first command of a sender on a machine has nothing to compare with.
Recording by URL was rejected: the usual mistake is another URL. Requiring `--chain-id` breaks every documented command, and users would copy it from the same node.

**2. A second node is asked.** With several URLs, a terminal status, a complete lane or an equal command's signature needs two nodes, unless no other one denies it.
A node denies only once it has finalized the slot of the question; one that is down or stale is ignored, so one healthy node still suffices. A dispute gives exit code 3.
So one node cannot fake these results beside a healthy one. It can cause exit code 3 if no third node is listed.

With a single URL and no trusted file, a liar can simulate a whole chain with keys of its own, so no check can exist for a first command. For later commands one could:

| Option | Why not |
|---|---|
| Serve genesis, check it against the recorded chain id, and always verify a receipt | Possible, and not built. It is a new route with up to 300 MB, and each command would check every validator's key. An honest node has no receipt for a name that was paid before its pruning, or before a retired epoch, and the state has no proofs of single records. A liar claims the same. So the default must either trust that claim, or never again confirm an old name. `expired` has no short proof at all. |
| Require two confirmations | No payment succeeds while only one listed node is up. |

**3. An order is compared whole or not at all.** `--reference` now needs `--to` and `--amount`: alone, it passed a payment of 1 to anybody. Without any of the three, the
command is not told an order, so an auditor's valid receipt and a cheating customer's are the same input. It prints what is proven. Refusing that form would only rename it.

**4. A name that was used on another chain is refused,** by the same records, unless its lane has already started on this one. Another machine, or a name from before this release,
has no record, and the new chain has nothing of the old one. Carrying lanes in the export would fix that, but needs a new format of genesis. `draft submit` is not checked, because
a draft names its chain; its creation is.

**5. No fix.** A salary file that an earlier release paid last month is due again this month, and the same file paid yesterday is not. Bytes, payer and chain are equal, and only the
name tells them apart, which the earlier command did not have. With `--repeat NAME` its references do show the name, if the file had none of its own. Finding one takes a scan of the payer's whole statement
at an indexing node, before every new payroll, for a release two versions back. That was not built; the marker and the log still refuse it.

## Cost

With several URLs, a waiting command makes two more requests to each of up to eight nodes at a time. If no second node confirms, a silent one delays it by 5 s, and a lagging one until it is stale. A wallet
file that moves to another chain needs `--chain-id` once. The state directory grows by one line for each name.

## Tests

`a_wallet_notices_another_chain_and_repeats_no_name_there`, `a_result_that_only_one_node_has_is_undecided_if_another_denies_it` and
`a_receipt_is_not_compared_with_a_part_of_an_order`. The limits have `known_issue_the_only_node_fakes_a_success_without_genesis` and
`known_issue_a_file_that_was_paid_without_a_lane_and_has_no_marker_is_paid_again`.

## Review

A tester (a model) tried to refute these decisions.

- **2 was wrong as built.** One node decided the result beside a healthy one in [four ways](bug-one-node-decides-beside-honest-one.md), which are fixed.
- **The limit of a single URL holds for a first command,** and covers failures too: that node can fake exit code 1 even with `--genesis`, which proves only a success.
  For later commands it is a choice, as the table says: a verified receipt of a payment that the command has just sent needs no old block.
- **The libraries believed one node beside an honest one.** That is [fixed for failures](bug-libraries-believe-one-node.md).
- **The only node could make two equal commands pay three times.** That is [fixed with genesis from the node](bug-only-node-causes-third-payment.md).
- **1, 3, 4 and 5** were only read. No counterexample was found beyond the limits that they state.
