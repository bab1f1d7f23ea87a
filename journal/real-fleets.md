# Large networks on real processes

## Question

At 512 nodes with a cut, real processes had a p99 of 10.84 s where the simulator had 8.08, and no real run of 1,000 nodes has given a latency. What do real nodes spend that the simulator does not charge, and does a real network of 1,000 survive a cut at peak load?

One machine of 32 cores cannot answer this. A node of such a network keeps about one core busy, and what is in question is how its threads compete for two. 256 nodes are the smallest network in which digests, relay trees and merged proofs all carry their full load. They come first; 1,000 follow only if that run passes.
