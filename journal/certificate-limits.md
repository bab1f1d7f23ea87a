# Limits and minimization of certificates

## Problem

On 6266c6c a certificate was valid if each piece added a signer and all reached a quorum. Nodes stored what a peer sent, so one member chose its content.

- **An invented source.** A proof by the next slot's vote round may mix sources. After a restart the replica read the finalized checkpoint from the first piece, although the verified checkpoint was stored beside it. A member that prepended one vote made its victim report an invented root, which then never matched the epoch's anchor.
- **Size.** 354 pieces with an empty repeat for each signer verify, and exceed 8 MiB. A wiped node could not receive that handover, and every later receipt carried it.

The replica now restores the stored checkpoint. Everything else reads a `MinimalCertificate`, whose target and finalizing vote only the quorum check can set.

## Options for the size

| Option | Result |
|---|---|
| Forbid empty repeats | Doubling a signature gives each signer a repeat of 1, at the same size. |
| Minimize only | A member with 256 validators builds 256 pieces that each hold one signer whom the quorum needs. |
| One byte limit | Raw votes of 65,536 validators on 256 nodes take over 3 MB, which at the customer's size would still allow receipts of 15 MB. |
| **Limits on pieces and entries that follow the set, and 8 MiB** | At the customer's size: 80 pieces and 8,192 entries, against 16 and 4,096 in the largest honest fallback. Neither depends on an encoding, so the TypeScript verifier applies them too. |

A change may have 5.6 MB and its signatures 1.1 MB, so even an honest handover could exceed a packet. The chain's topics now allow 15 MiB.

The 8 MiB stay in protocol version 6, although they exclude a certificate of raw votes from about 262,000 validators on. By arithmetic, each node would have to receive and check 175,000 signatures for it, and a node that
missed the round would pull 8 MB. A higher limit would admit a fallback that comes after the next slot's planned certificate, and larger receipts for every verifier.

## A limit is also a way to stall

A node used to stop verifying at a quorum. Liars can complete that quorum with pieces that exceed the limits, which would leave the round without a certificate. Three rules prevent it.

- Raw votes are regrouped into pieces of 512. That only concatenates signatures, so R10 is untouched. 4,096 single votes become 6 pieces.
- Selection is a greedy set cover by added stake for a piece's size. The former order, largest first, takes all of 120 large pieces that each add one signer; the cover takes one of them and one leaf.
- While the counted pieces exceed the limits and the round has no certificate, the node verifies every further piece.

## Stored data

Minimization repairs a poisoned or redundant proof when it is loaded. A stored proof that needs all of its pieces cannot be repaired that way, and no peer need have another one. So the start merges it with the prover, at the modelled cost, and saves the result: about 7 s for 45 pieces. An ordinary block's oversized proof is skipped instead, because a descendant's proof also proves it.

## Minimization as built

The limits are about twice the largest honest fallback. A node minimizes every certificate before storing it: it keeps only the pieces that the quorum needs, and in a finality proof only the finalizing vote. If its quorum exceeds a limit, it goes on verifying pieces until one does not.
