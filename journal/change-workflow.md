# The workflow of a change of the validator set

## Problem

The protocol takes a change with approvals by two thirds of the old stake and acceptances by more than
two thirds of the new. Three parties have to work with that: operators, who share no machine and may keep
a key offline; merchants, whose receipts must now lead from genesis to a later set; and the scenario
runner, whose hosts [accept no commands](separate-machines.md). The alternatives below were weighed by
argument; only the chosen ones were built.

## Operators

| Where signatures are collected | Verdict |
|---|---|
| On the nodes, one request for each approval | Nodes would store and gossip changes without a quorum, which needs limits for each operator. An offline key needs a file anyway. |
| In a file that operators exchange | Chosen. A node stores nothing before two thirds have signed. |

- The id does not cover the signatures, so `submit` merges copies and 64 operators can sign in parallel.
- `show` derives the current set from genesis and verified handovers. A set taken from a node's
  summary would let that node make the difference look harmless.
- An acceptance promises that a node will vote, and the chain halts if too many are wrong. `accept`
  therefore signs only after the node itself reports this change, the keys of its next index, and
  readiness. A route that signs would have been shorter, but anybody could call it.
- `--rotate` also replaces an operator key that equals the old identity. Otherwise the usual answer to
  a leak would leave the leaked file able to approve changes.

## Receipts

The handover of a change that adds 4,096 validators is 1,461,474 bytes of JSON, or 357 for each validator.
Every later receipt includes it. Cloning and encoding it for each request would let 1,000 stalled clients
hold 1.5 GB. The server now encodes a handover once, and all responses share those bytes. `from_epoch`
leaves out what a verifier has. It is not the default, because a stored receipt must verify by itself.

The TypeScript verifier checks a handover's inclusion, both quorums and the old set's finality proof. It
leaves out the proofs of possession, as it does for genesis: each costs a pairing in JavaScript, and the
old set finalizes only a valid change.

## Scenarios

Devnet keys are derived, so the load generator can sign for all operators, and each host can compute its
own nodes' next keys. A host starts joiners by its clock. It destroys old keys and stops leavers when
their own status shows finality in the new epoch. No control channel was needed.

These are single runs of a debug build, on 32 cores with a load average of 75 to 175 from other work. They
show function, not speed. Every check passed, and no payment expired or stayed unacknowledged.

| Run | Change | Approval to acceptance | Slots without a block | Longest time between finalized blocks |
|---|---|--:|--:|--:|
| `quick/changes.toml`, p99 5.2 s | 3 to 5 nodes, one rotation | 4.3 s | 0 | 4.2 s |
| | 2 of 5 leave | 0.3 s | 0 | 4.4 s |
| 1,500 tx/s, p99 12.0 s | 1,024 to 5,120 validators | 37.3 s | 0 | 6.4 s |
| | the first 4 of 12 leave | 1.6 s | 1 | 6.1 s |

The second run lacked CPU: with 12 nodes, ordinary slots took 4.4 to 6.6 s to finalize. Its second terminal
block took 7.6 s. That block has no child until it is final, so the next slot stayed empty.

## What failed

- The first run on real processes could not read a stored terminal block, because the size of the change
  was missing from the file's summary. The cache of recent blocks hid that from the API; a joiner's account
  index found it. A storage test now covers terminal blocks at the boundaries of a Merkle chunk.
- A node that came back with a new key and a new address never voted. The guess was a fault in the
  rotation. In fact its configuration listed only the nodes of genesis, and the joiner with half of the
  stake dialed the old address. A change carries no addresses, so the runbook has every operator add a
  joiner to `network.peers`.
- The first run of `grow.toml` failed: every node refused its 4.4 MB change with 413. The route's own
  limit is 16 MiB, but the HTTP framework applied its default of 2 MB as well, and no test had exceeded
  1.5 MB. A test now posts the largest change. With 12,288 new validators on two of six local nodes, a
  change took 61 s from approval to acceptance, and left no slot without a block. That run's p99 was
  13.4 s, because the later slots of so uneven a set finalized late too.
