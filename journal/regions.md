# Regions

## Problem

The planner knew one hop time. With five regions 120 ms apart, four of five merge inputs came from another
region, and so did each of a relay tree's three or four levels. The floor is one crossing for each
round: the broadcast of the top proofs.

## Options

| Source of the topology | Verdict |
|---|---|
| A region name in the configuration | Operators do not agree on names, and a wrong one is silent |
| A matrix of round-trip times in the roster | 1 MB at 1,000 nodes |
| The proposer's own round-trip times | They cannot tell two remote regions apart |
| **Each node reports the lowest index within 20 ms** | 4 bytes in a status, and 1 byte for each node in the roster |

Only the last was built. A peer stays near until it restarts, so load cannot make regions flap. A
node that lies about its anchor can misplace itself and the nodes that it anchors, which costs hops.

A broadcast is one ordinary relay tree for each region, so the transport is unchanged. The origin
sends about 20 copies instead of 8, and no relay sends between regions.

## Result

Median time to finality in the simulator, without and with regions:

| Network | Without | With |
|---|--:|--:|
| 15 nodes, `regions.toml` | 1,711 ms | 1,711 ms |
| 64 nodes, `fleet/regions-64.toml` | 1,740 ms, 0.55 cores | 1,686 ms, 0.44 cores |
| 65,536 validators on 256 nodes, 5 sites | 3,919 ms | 3,651 ms |

Small networks gain nothing, because they use no relays and their quorum needs a merge across
regions anyway.

A roster also rounded a 1 ms hop up to 10, and the planner rounded that to 20. On one site with 32
nodes, this made it avoid remote votes and choose a tree that cost 0.47 cores instead of 0.36.
