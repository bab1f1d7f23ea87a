# Retired keys can forge history for a reader without a trusted checkpoint

**Found by** the design of epochs (a model), which documented it.

**Cause.** Two thirds of a retired set's keys can sign a second continuation of their epoch.

**Fix.** None is possible for a reader that has only genesis. Whoever kept those keys can run the real program with a false clock, and produce byte for byte what an honest network without the change would have produced. The reader must accept that in the honest case. Keys that evolve do not help against an operator who kept a copy. What can be fixed is the reader that knows more: a node that holds a handover or a later block [detects the other chain](bug-conflicting-handover.md), [ignores forged proofs](bug-retired-keys-stop-syncing-node.md) of true blocks, and [keeps its checkpoint](bug-checkpoint-handovers-not-stored.md) in its backups.

**Nodes that knew more.** A node forgot every handover with its `data_dir`, unless its operator kept `checkpoint_file` current by hand. It now writes its own checkpoint beside `audit_log`, which
generated configurations and the systemd unit put on another volume, and extends its sets by it at a start.

| Option | Verdict |
|---|---|
| Default `checkpoint_file` to a file beside the configuration | Nobody updates it, and the unit makes that directory read-only. |
| Make the node's own file the default of `checkpoint_file` | A node refuses to start against that file, so `reject-handover` and a new genesis would need further steps. |
| Refuse an empty `data_dir` without a checkpoint | Founders have none, and a documented move would stop working. |
| **Use the own file as far as it continues the stored handovers and is not rejected** | Chosen. The file then follows the node again. |

The cost: a recovery from backups of an earlier epoch now needs `reject-handover`, where it used to revive the retired set silently. After exit code 4, the other chain's file must be removed.
A new machine, or one without `audit_log`, still has only genesis unless it is given a checkpoint. A follower refuses to start without one.

**Verifiers that know more.** A receipt verifier cached the handovers that it had checked, but went on trusting every epoch since its checkpoint, which was genesis unless the user supplied one. A merchant that had verified receipts of epoch 5 for a year still accepted a new receipt of epoch 0.

| Option | Result |
|---|---|
| Refuse a receipt of an ended epoch whose block is after the terminal block | Built, but not enough: the forger backdates the block, and merchants compare only recipient, amount and reference. |
| Refuse every epoch before the latest known one | Refuses honest receipts that are verified out of order around a handover. |
| Require a recent checkpoint, by the local clock | Every merchant must fetch one regularly from a trusted source, even of a chain that never changed, and an offline verifier gains a clock. |
| **A checked handover joins the checkpoint once a verified block is a day later** | Chosen. It uses only the chain's time, and needs no action. The state to store is a checkpoint, in the existing format. |

`receipt verify` stores that checkpoint in the state directory; the libraries export it. The price is that a verifier which has seen recent receipts refuses those of long-ended epochs, until it is told to allow retired keys. It cannot tell them from forgeries. A verifier whose *first* receipt is forged follows the forger's handovers, and then refuses honest receipts, which at least shows the fraud.

**Related limits.** The TypeScript verifier skips proofs of possession. It accepts a set only from the trusted genesis, which nodes check, or from a handover that two thirds of stake finalized, and honest nodes verify those proofs before they vote. A rogue key thus needs a quorum that could forge the receipt anyway. The API has no authentication, the prover's cost is not enforced, and there are no fees or slashing: each would be a new feature, and no promise rests on them.

**Tests.** `retired_keys_forge_nothing_once_a_verifier_has_seen_a_block_of_a_day_later` in `slotfin-client`, and its counterparts for the command line and TypeScript. `a_node_that_loses_its_data_dir_still_knows_that_the_first_keys_are_retired` on processes. `known_issue_retired_keys_forge_no_history_for_a_node_without_a_checkpoint` in `slotfin-chain` shows the limit.

## Review of this argument

By a tester (a model). Not refuted for a reader with only genesis. The cost was understated: a node cannot tell a reversed handover from a forged chain either, so its own checkpoint
[kept it out of a recovered network](bug-own-checkpoint-blocks-recovery.md). A damaged file refuses the start, which the manual now says.
