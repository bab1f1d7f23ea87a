# How aggregation cost scales with votes, fan-in and depth

The requirements give one figure: 2,000 votes take 2 to 3 s. A tree helps only if merging proofs is
cheaper than proving their votes again, so the design started from measurements of two hash-based
provers on 16 cores ([calibration/](../calibration/README.md)).

## What the measurements say

| | leanVM | leanMultisig | `reference` profile |
|---|--:|--:|--:|
| Fixed cost of a job | 74 ms | 394 ms | 160 ms |
| A raw vote | 0.535 ms | 2.14 ms | 1.17 ms |
| A child proof | 61 ms | 394 ms | 134 ms |
| A signer inside a child | 0.012 ms | 0.057 ms | 0.027 ms |

- **Votes** cost linearly, in steps. A job's fixed cost equals 140 to 180 votes, so small leaves
  waste the prover.
- **Fan-in** costs linearly: a child equals 115 to 185 raw votes. Below that size a leaf is dearer
  to merge than its votes are to prove in the parent. It is also larger: a proof has the bytes of
  104 raw votes.
- **Signers under a merge** are about 40 times cheaper than raw votes, but not free. They set the
  ceiling: under `reference`, no job of 800 ms covers more than about 12,000 signers.
- **Depth** by itself had no measurable cost (-2 ± 7 ms for each level in leanVM). A level costs
  because it is one more job in series: at least 443 ms under `reference`.
- **Cores** do not help one job much: 8 to 20% of it is serial, and 16 cores give 4 to 8 times the
  speed of one. Separate jobs on separate provers scale fully.

## What follows for the tree

Under `reference`, a job of one interval holds at most 542 votes or 4 children. A level that halves
the piece count costs about 460 ms; verifying one more piece costs each node 22 or 40 ms of CPU. So
the fastest certificate stops low in the tree, until verifying its pieces costs more than a level.
That happens at 15 to 25 pieces with two verifying cores.

| 4,096 votes on 16 provers | Votes to quorum |
|---|--:|
| One flat job (cost model) | 3,355 ms |
| A tree up to one root (simulated) | 2,212 ms |
| A tree up to 4 pieces (simulated) | 1,275 ms |
| A tree up to 6 pieces (simulated) | 1,118 ms |

## A wrong guess

The first design had four top pieces and one root job over them. Four pieces of three leaves hold
3,072 signers, and their merge costs 160 + 4 × 134 + 83 + 30 = 809 ms, which is over the limit. The
root needs two jobs either way, so nothing was left in favour of the limit of four.

## The present design of the stand-in

Validators sign with BLS12-381 (`blst`, 48-byte signatures, the proof-of-possession ciphersuite).

- Each validator signs separately. Secret keys are never summed. A node's validators share only a
  public table of multiples of the vote's curve point, which each key reads in constant time.
- A proof is the sum of its signers' signatures, so it cannot claim a validator that did not sign.
  Children may overlap; the proof lists the signers that it contains more than once.
- Every signature and key gets a subgroup check, and the point at infinity is refused. Genesis
  carries a proof of possession for each key.
- Raw votes are checked as one batch with fresh 64-bit random weights, so invalid signatures cannot
  cancel. A failed batch is bisected for at most 48 checks, and only the ranges that pass are kept.

The calibration shows no cost for depth beyond the extra level itself. The model omits the signing time of XMSS, 7 to 34 ms for each signature, and the steps that padding causes in a real prover's run time.
