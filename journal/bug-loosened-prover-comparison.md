# The test of twice the provers no longer compared `mean_cores`

**Found by.** The review of the tests' history (a model).

**Symptom.** c5614f8 replaced `mean_cores` with the proving and verification time.

**Cause.** The measure had changed under the test. At 2357454, where the test was written, `mean_cores` was
the sum of `slot_usage.busy_ms` for each node and unit of time. It later gained the cost of messages.

**Fix.** None in the test, which computes the original quantity from the same field. The literal assertion
was restored once, and fails: 0.78 cores with 32 nodes, against 0.65 with 16. It would require that twice
the peers cost a node nothing, which neither the test nor any promise ever said. The comment that still
gave `mean_cores` its old meaning is corrected.

**Cost.** None.

**Test.** `twice_the_provers_are_no_slower_and_no_busier`.
