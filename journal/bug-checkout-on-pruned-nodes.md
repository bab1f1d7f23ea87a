# A new checkout skipped a paid order, or never started, on pruned nodes

**Found by.** The client review (a model).

**Symptom.** It started at height 27 although a listed node had the order at 21. With a node down it
retried forever.

**Cause.** It took the retention of the first node, and only after an error `pruned`, which any
unreachable node outranked.

**Fix.** A new shop asks every node first, and starts at the lowest height of those that answer.

**Cost.** A node that is down at the first start does not count.

**Test.** "a new checkout starts at the oldest block of any node that answers".
