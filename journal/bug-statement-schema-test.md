# The schema test accepted any 400 from the statement route

**Found by.** The review of changed tests (a model).

**Symptom.** A request that is valid by the schema could be refused for any reason without failing the
test.

**Cause.** The schema cannot say that a lower bound is at most the upper one, so the status 400 was
exempted.

**Fix.** A hook sorts each pair of generated bounds, and the exemption is gone.

**Cost.** None.

**Test.** `tests/openapi/run.sh`; `a_reversed_range_is_refused` covers reversed bounds.

**A second failure of this kind.** A random `cursor` named height 37 just before the node finalized it, and got the documented 503. Whether a drawn height falls into that window depends on the machine's speed. `above_tip.py` now accepts a 503 on that route only with the code `syncing`, and for a height that was not below the tip before the request.
