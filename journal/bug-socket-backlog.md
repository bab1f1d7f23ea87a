# A slow, unmeasured node filled its sockets

**Found by.** Sweeps of random seeds in the simulator, traced by a model.

**How it showed.** With a third down, one uplink fell to 5 Mbit/s. The lag reached 7 in 9 of 10 seeds.

**Cause.** The node sent at the initial estimate of 1,000 Mbit/s, and no priority can overtake bytes in a socket.

**Fix.** Paced frames are held while acknowledgements of over a third of the peers are overdue: 0 of 20 fail. Holding at any estimate broke `customer-10-mbit.toml`, and counting batches lowered the estimate under heavy loss. The gate was tested on slow links only in the simulator.

**Open.** Of 16 sampled random scenarios with this cause, 5 still failed before batches were left out of the count. Left to try: reset backlogged connections.

**Cost.** Over a third of the peers, by count, can feign this and hold a node's frames for 4 s in 32.

**Test.** `a_needed_node_does_not_fill_its_sockets_when_its_uplink_falls`. Open: `scenarios/known-issues/slow-needed-nodes.toml`.
