# The simulator had relaxed two checks of leaving nodes

**Found by.** The review of the tests' history (a model).

**Symptom.** Since e7901e7, a removed node could lack finalized blocks at the end of a run. Since f044387,
it was stopped after 32 slots at the latest, instead of 8.

**Cause.** Peers disconnect a removed node after 32 blocks, and both commits allowed for that.

**Fix.** Both are restored, and the nodes needed no change. Seeds 0 to 199 of
`simulate --random --changes` pass.

**Cost.** None.

**Test.** Every simulation with a change of the validator set.
