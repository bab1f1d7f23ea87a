# Review of the cross-check, the genesis route and the lock's duplicate

By a tester (a model), on four real processes, two of them of 0.2.0, unless a row says otherwise.

| Find | State |
|---|---|
| A client's second URL could turn a decline into a success. | [Fixed](bug-second-url-fakes-success.md) |
| `GET /v1/genesis` encoded its page of 1.4 MB outside its queue, on the threads that serve all requests. One client's `HEAD` requests took 4.2 s of their CPU time in 5 s, and no bandwidth. | Fixed: the queue's thread encodes it, and also `/v1/validators` and statements. One client can still keep that one thread busy. |
| The fsync of the lock's duplicate delayed finality by 14 ms at fsyncs of 15 ms. | [Limited to 4 ms](bug-damaged-lock-copies-roll-back.md) |

The flood used one node with 4,096 validators, which fill a page. By reading, a page costs the same with 262,144, and it also repeats all nodes. The route has the request rate, a lease and the readers' rate:
of 300 responses that were not read, 234 were refused. Another client's slowest request beside 32 connections took 40 ms before the fix and 11 ms after it, in one run each on two cores.

## What held

- Two equal commands both paid through one current node, also after a change of the set and a restart; through two nodes of 0.2.0; beside a URL that was down; and beside a follower. Through one node of 0.2.0, one exited with 3, as documented.
- The TypeScript client reported `finalized`, `declined` and `expired` through one URL, both releases, a follower, and beside a URL that was down. A silent URL adds 5 s to each failure.
- Five names that 0.2.0 had paid did not pay again in the same or another spelling. A new name with 243 spellings took 0.7 to 2.8 s.
- A follower became ready behind a node and behind a follower of 0.2.0. A slow clock was not tried.
- The [caches of unlinked blocks](bug-cache-serves-unlinked-blocks.md) were only read, and no defect was found.

## Changed tests

`a_false_decline_of_a_name_is_undecided_beside_an_honest_node` still failed if the decline was believed. But its `denies it` came from the check of the completed lane, after the command had paid through the second node.
Its honest node again refuses submissions, and it now requires the dispute of `declined`. The three expected failures that became tests assert as much as before, or more.
