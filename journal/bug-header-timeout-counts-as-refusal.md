# A node reported its history as complete after one timeout of a header request

**Found by** the operator review (a model). Three pruning nodes showed no sync with 2,051 of 9,960 headers. The unpruned node was then restored from an old backup, whose blocks nothing linked any more.

**Cause.** A range of headers counted as unavailable after one failed pass, and a timeout fails a pass like a refusal. The late answer was then discarded. The only holder was slow because it opened 2,048 block files for each answer.

**Fix.** A range counts as missing until every reachable peer has answered that it lacks the next header, and its download stays open for late answers. The server reads the header records first, and a full queue no longer refuses a peer's only header request.

**Cost.** If the headers exist nowhere, a connected peer that never answers keeps `slotfin status` at exit code 1.

**Tests.** `backfill::headers_count_as_missing_while_a_peer_is_slow_to_serve_them` and `a_full_queue_takes_one_header_request_of_each_peer` in `slotfin-chain`.
