# A retry is acknowledged by the batch that already holds it

**Problem.** In the simulated cut of 1,000 nodes, late acknowledgements made clients retry at other nodes, and each of those sealed and broadcast the payment again: 53 MB for each node and slot instead of 5.5, just when the CPU was short. Copies were suppressed only in small networks and on limited links, and then the answer was 504, which caused the next retry.

The pool acknowledged only its own batches for a reason: a faulty origin can demote its batch, or have itself restricted and fill its share, and so delay a payment that an honest node has acknowledged.

| Option | Verdict |
|---|---|
| Answer 504 and send nothing | The prototype. It ends the traffic, but the client retries until the payment is finalized. |
| An own batch that names the payments by id | It keeps every guarantee, and has 32 bytes for 156. But a receiver that lacks the original, which is likely under congestion, cannot decode the batch, and so delays the new payments beside it. By argument. |
| Acknowledge once reports show a quorum of holders | No packet at all, but reports carry no grants, and above 128 nodes they are a poll of as few as six nodes. By argument. |
| Adopt the batch | Chosen. |

**Adoption.** The entry node runs its usual confirmation on the peer's batch, with the same quorum or sample. A holder that is asked by another node than the origin pins its grant: a later demotion or penalty no longer applies to that batch. Grants are bounded in each holder's view, so pins promise no more block space than grants do. A holder that already distrusts the origin denies instead, so a colluding member cannot pin a penalized origin's new batches.

Pins do not cover an origin that signs two batches at one position, since half of the honest nodes may then be unable to propose the adopted one. So the entry node keeps the payments, and seals them itself once two blocks have omitted the batch. Pins are not saved, like grants and penalties.

**A hole in the first version.** That left the payment to the entry node alone, and a review (a model) pointed out that one such origin and one crash are within the fault bound. A quorum's grants for the digest do not help: a third of them can be lies, and the honest nodes with the rival batch never repair the position. Requiring the grants of all reachable nodes would close it, but makes each retry wait for the slowest node, which is the case that adoption is for. Instead, holders now propose a pinned batch whatever they learn of its origin, and each seals its payments once three blocks have omitted it, so the fourth can hold them. That is one copy for each holder, but a batch with a share `f` of the proposers misses three blocks only with probability `(1 - f)^3`, so the expected copies are at most a tenth of the nodes.

**Bounds.** An adoption costs a query and an answer for each member asked, like an own batch, but single retries do not share them. A node therefore holds at most 160 adoptions, as many as it can seal batches in a slot, and copies beyond that as before.

**Test.** `crates/mempool/tests/it/retries.rs`. On 4, 40 and 150 nodes, a retry of 100 payments is acknowledged without any payment packet.

## The limits of adoption

A payment that another member has sent costs no second broadcast. The entry node *adopts* that member's batch,
and collects a quorum's grants for it as for its own. From then on the origin cannot move the batch behind
others, and no penalty of the origin applies to it. If two blocks still omit it, the entry node sends the payment itself.
After three, so does every holder that the entry node had asked, unless its link is congested.

The entry node makes a copy instead, or answers 504 under congestion, if the batch is an observer's or a restricted origin's, has not
spread within 400 ms or is denied, if the payment expires within 3 slots, or beyond 160 adopted batches.
Copies of one id count once in the backlog and in a block.
