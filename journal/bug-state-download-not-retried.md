# An interrupted state download was never retried

**Found by** the storage review (a model): a network that needed the returning node stayed halted after a cut of 5 s.

**Cause.** Only new headers or a new finality proof restarted a stalled sync, and a halted network produces neither.

**Fix.** After 1 s of a stall, the sync takes a later target or asks for a state again.

**Rejected by reasoning, not built.** Retrying at once starves the requests for headers.

**Cost.** One state request a second during a stall.

**Tests.** `ancestry::resumes_a_state_download_after_a_partition_without_a_further_proof` in `slotfin-chain`, which cuts the link at 15 instants.
