# The dashboard reported a stall for an observer's wrong clock

**Found by:** a tester of the clients (a model).

**Symptom:** With its clock 20 s ahead, a finalizing observer had the banner "Finality is stalled".

**Cause:** The page read `signing_blocker`, which is always `no_validators` on an observer.

**Fix:** It also reads the diagnosis.

**Cost:** None.

**Test:** "names an observer's wrong clock instead of a stall" in `tests/dashboard`.
