# Neither client left a slow node once its bytes arrived

**Found by** a tester (a model). With the first URL at 256 kbit/s beside three fast nodes, a statement had 1,000 of 8,000 rows after 30 s, and a stream 2,000.
A node that sent a byte every 2 s hung a command for good.

**Cause.** Timeouts applied to each chunk, and any arriving byte suppressed the request to another node. That protected a client whose own link is slow, which it cannot tell from a slow node.

**Fix.** It finds out by trying, at doubling intervals.

| Case | Rule |
|---|---|
| An answer has been arriving for a slot | The next node is asked too, a third after two slots, a fourth after four. The first complete answer wins. |
| A stream's block has been arriving for a slot, so that node is slower than the chain | The stream moves to a node that has the block. The limit doubles at each move, and falls by a sixteenth with each block. |
| A body arrives at under 1,000 bytes a second for over four request timeouts | The request fails, so a call to a single node ends too. |

Rejected: switching while a stream is several blocks behind another node. That is true of every fast node during a backlog too.

**Cost.** On a client's own slow link, an answer that takes `n` slots shares the link with up to `log2(n) + 1` others, and a stream repeats a partial block about once in ten. Neither was measured.

**Test.** In both clients: the shared case `a request passes nodes whose answers arrive slowly`, `a follower leaves a node…` and `a call ends although its only node keeps sending bytes`.
