# The dashboard misled its users during faults, and lost their look-ups

**Found by.** A tester (a model), who used the page as a merchant's support desk and as an operator would.

| Symptom | Cause | Fix |
|---|---|---|
| After a pause, "Slowest step: vote aggregation, 72,120 ms", and a chart without the outage. | A record's times say when the node learned of a step, and slots without any message have no record. | The page fills the gaps. A voter that had no block and no vote within the slot has missed it. No time beyond the next slot is shown as a step. |
| "Finality is stalled" on a cut-off node, while the others finalized. | The banner described the local view as the network's. | If the unreachable stake is a quorum, it says that the node is cut off. With less, no side can finalize. |
| A page that was opened during a stall showed the latency and refusals since the start. | The first window began at zero, to have a figure at once. | It begins at the first scrape, and states its length. The tile is empty until a payment is finalized. |
| "Ask another node" for a payment during a stall. | The API's 503 was shown as an error. | "Undecided", with what not to do. |
| A recipient with balance 0 was "No payment with this id". | The link held hex, which is also the form of an id. | Links hold addresses. Typed hex is an account if the index lists a payment of it. |
| An account showed only its balance. | | Its last ten payments, or where to find an index. |
| A reload or Back lost the result. | | The query is in the URL's fragment. |
| Labels overlapped in a fast slot. | Five labels shared three rows. | Each has its own row, in the order of time. |

Payments also show their time and addresses, and the longest job has its name.

The slot records are corrected in the page, because `/v1/slots` states true facts that reports use. The page encodes addresses
itself, in 30 lines: it loads no library, and an address beside each key would enlarge every block and stream.

**Test.** `tests/dashboard`, in Chromium. It pauses and cuts off a real node.
