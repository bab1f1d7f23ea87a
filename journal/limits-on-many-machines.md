# The wait at the limits of size and load, on many machines

## Questions

1. Where does a slot's time go on 140 nodes of two cores beside faulty relays, withholders and partial faults, and is the p99 at most 8 s after the changes? Surveys and digests start at 132 nodes, and such a node keeps half a core busy, so one machine of 32 cores cannot run them.
2. Where does the time go on 16 nodes of 8 cores at 100,000 tx/s and in an overload of 300,000? The nodes alone need 128 cores and 100 GiB.
3. Once 140 nodes pass and the simulator has predicted it: what is the p99 of 1,000 nodes through a cut at peak load?
4. If 140 nodes do not all pass: do the changes to large networks help or harm at a cut at peak load? Direct broadcasts end at 256 members, so 280 are about the fewest with the paths of 1,000. The first pair of runs lost its load generators, so a second has more of them, and the steadiest machines.
