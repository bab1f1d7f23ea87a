# Retired keys can forge history for a reader without a trusted checkpoint (open)

**Found by** the design of epochs (a model), which documented it.

**Cause.** Two thirds of a retired set's keys can sign a second continuation of their epoch.

**Fix.** None is possible for a reader that has only genesis. Whoever kept those keys can run the real program with a false clock, and produce byte for byte what an honest network without the change would have produced. The reader must accept that in the honest case. Keys that evolve do not help against an operator who kept a copy. What can be fixed is the reader that knows more: a node that holds a handover or a later block [detects the other chain](bug-conflicting-handover.md), [ignores forged proofs](bug-retired-keys-stop-syncing-node.md) of true blocks, and [keeps its checkpoint](bug-checkpoint-handovers-not-stored.md) in its backups.

**Related limits.** The TypeScript verifier skips proofs of possession. It accepts a set only from the trusted genesis, which nodes check, or from a handover that two thirds of stake finalized, and honest nodes verify those proofs before they vote. A rogue key thus needs a quorum that could forge the receipt anyway. The API has no authentication, the prover's cost is not enforced, and there are no fees or slashing: each would be a new feature, and no promise rests on them.

**Cost.** None.

**Tests.** The expected failure `retired_keys::known_issue_retired_keys_can_forge_history_for_a_node_without_a_checkpoint` in `slotfin-chain`.
