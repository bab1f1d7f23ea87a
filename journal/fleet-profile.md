# A profile of real nodes in a large network

## Question

1,000 real nodes [collapsed for lack of CPU time](real-fleets.md#1000-nodes-second-run), and that run has only the threads' totals. Which functions take the time of the pool, the peers' batches and the network, and which messages make six times the packets that we counted?

One machine cannot answer this: 160 processes saturate it, and the simulator has neither a kernel nor the threads. With 256 nodes, batches already hold one or two payments and pass through relays, so that is the smallest network that has these costs.
