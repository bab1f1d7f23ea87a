# Distributors of a proposal's batches

**Problem.** In the slot after a cut of 30%, [256 real nodes](real-fleets.md#256-nodes) validated the block at 528 ms and voted at 1,501, against 203 and 308 in the slot before.

**Reproduction.** The simulator had shown only a part of it, because its default scale leaves a few hundred payments. `stall-200-nodes.toml` with 256 nodes, 12 s, two cores and
`--payment-scale 30` votes at 1,574 ms.

**Cause,** by reading; the fix below confirms it. Relay trees lose their inner nodes in the cut, so each voter lacks different batches. To spare the proposer, all but 64 voters first asked a random peer.
That peer sent what it had and dropped the rest of the request. Its answer counted as progress, which postpones the next attempt by up to 600 ms, because the rest is presumed to be queued behind it.

| Option | Verdict |
|---|---|
| The peer names what it lacks | Every voter then turns to the proposer one round trip later: 700 uploads from one node. It also needs a new message. |
| Propose only what all hold | With sampled reports the holders are unknown, and payments would lose a slot. |
| **Ask a node that fetches the block from the proposer, and let the request wait there** | Chosen |

The block's root selects 64 distributors. Each other node asks one of its own region, then a second, and then the proposer. A node keeps a request for batches that it lacks for one interval,
for at most 256 peers and 4,096 positions each. Networks of up to 64 members are unchanged.

| Median ms in the slot after the cut, one simulated run | Validated | Voted | Justified | Final |
|---|--:|--:|--:|--:|
| A random peer first | 1,044 | 1,574 | 2,963 | 3,919 |
| Distributors | 273 | 740 | 2,154 | 3,127 |
| And no relay trees through [silent hosts](#relay-trees-after-a-cut) | 242 | 356 | 1,754 | 2,706 |

Distributors alone lower that run's p99 from 10.1 to 7.5 s. Healthy slots are within 5 ms of before. A node whose two distributors are faulty or dead waits 600 ms.

## Relay trees after a cut

The block was then valid by 304 ms, and the vote still took until 740. We expected a tail of the digests. The trace showed that 105 of 180 voters had passed over the block, because its honest proposer
lacked batches that they held, and the pre-vote needed a second step.

Accepting such a block would have delayed those payments by a slot. The cause was earlier: the replica knew the [silent hosts](digests.md#silent-hosts) 1.7 s after the cut, but the pool built its relay trees from the
reachable peers, and the median node's probes took 3.3 s to time out. The pool now leaves out the silent hosts too. The slot of the cut is final 42 ms later.

**Tests.** `a_large_network_fetches_a_proposal_s_batches_without_a_timeout_and_mostly_from_distributors`, `many_silent_hosts_lose_their_duties_after_the_vote_until_they_are_heard`.
