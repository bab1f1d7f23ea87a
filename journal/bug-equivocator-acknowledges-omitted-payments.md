# A member that once sent conflicting batches acknowledged payments that expired

**Found by** a tester (a model), on processes. A member sent conflicting batches for 0.6 s and was restarted as an honest node. With another member down, 373 of its 1,604 acknowledged payments expired, beside nearly empty blocks.

**Cause.** Peers granted the batches of such an origin, but proposed them only once reports showed a quorum of holders. A reported range counts only at a node that holds its last batch. The origin's own report ends with batches beyond its restricted share, which no peer stores, so the origin never counted as a holder. The granted batches kept that share full until they expired.

**Fix.** One predicate, `needs_reported_quorum`, now decides both the omission and the answer: a node denies what it would omit. The origin then answers 504 or refuses, and clients repeat the payment at another node.

Two options were rejected by reading. Keeping every granted batch proposable lets an equivocator make voters download its conflicting versions, which the penalty is there to prevent. Counting the origin as a holder helps only the peer with the longest range.

**An origin that never lied** does not get this penalty: it needs two signed batches at one position, and each process draws a new stream. It can be restricted, or its peers can lack memory for its last batches. Its batches then need holders of over a third of stake, not a quorum. With up to 32 members, each holder counts all those whose range ends no later than its own, so the holders with the longest ranges propose the batch. That is an argument, and one test with a restricted origin; proposers with the shortest ranges can still delay a payment. Above 32 members, [reports can be missing altogether](bug-proposals-suppress-reports.md).

**Cost.** A member that has signed conflicting batches acknowledges nothing for 150 slots.

**Test.** `penalized_origins::an_origin_of_conflicting_batches_acknowledges_nothing_that_proposers_omit` in `slotfin-mempool`. Without the fix, 199 acknowledged payments are in no block.
