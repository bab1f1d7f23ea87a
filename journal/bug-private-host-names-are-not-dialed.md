# With host names in a private range, a moved node stayed in `data_loss`

**Found by** a tester who followed the manual in a private network (a model). After two moves, the second node did not dial the first one's new address. Its diagnosis
said that this healthy node "does not answer", and pointed to `accept-checkpoint`.

**Cause.** `slotfin genesis` fills `private_networks` from an IP address, and leaves it empty for a name.

| Option | Verdict |
|---|---|
| Resolve the names in `genesis` | It may run outside that network, and existing files stay wrong. |
| Allow the range to which the node's own name resolves | Debian resolves it to 127.0.1.1, also on a public host. |
| Allow the range of any session | A TCP proxy makes every peer look local. |
| **Allow a range in which a name of `network.peers` has led to a host that proved that peer's identity** | Chosen |

**Fix.** That rule applies while `private_networks` is empty, so an explicit list is never widened. `localhost` is exempt like an IP address, since `genesis` knows its range. A member that only points its name at a private address gains
nothing, because that host must prove its identity. The diagnosis also names both settings.

**Cost.** With names and an empty list, members can make a node dial other ports in the range that they share, as they already can with IP addresses.

**Test.** `the_private_range_of_a_named_peer_needs_no_allowance`.
