# Answers that were wrong

Each of these gave a merchant a wrong result with no error. The options were compared by their failure
cases, which are tests.

| Fault | Rejected | Chosen |
|---|---|---|
| A node that was cut off gave an old balance and `unknown`. | Leaving `ready` would also stop receipts and terminal statuses, which stay true. Clock lag alone misses a clock that stepped back. | A separate stale state, by clock lag or by monotonic time, checked before the read. |
| `?height=1` was ignored. | A list in each handler, which is how routes without parameters were missed. | One check against the OpenAPI description. |
| A follower crossed a fork. | Failing over to a node of the old chain hides that finality is broken, and loops if none is left. | An error at the first wrong parent root. |
| A finalized but pruned payment was "not accepted". | A case for `pruned` leaves the same answer from syncing, stale and unreachable nodes. | Settling says `NotAccepted` only after a node has looked the id up. |
| `KEY,1,500` was a balance of 1. | Refusing every numeric column after the balance refuses customer numbers. | Refusing unquoted fields that also read as one grouped number. |

Staleness had two consequences. During a network-wide stall every node is stale, so the clients' waits
must outlast their retry timeout, and a restart probe needs its own route.

Answering half-closing clients has a cost: the server no longer sees a disconnect until a write fails,
so a closed stream keeps its slot for up to 10 s.

CORS is off by default. With `*`, any page that an operator visits could read a node on loopback.
