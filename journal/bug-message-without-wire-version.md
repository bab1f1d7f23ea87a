# A new message kept the wire version

**Found by** the operator review (a model), in a rolling upgrade from commit 6e7017c.

**Symptom.** Once half of the members were upgraded, an observer of the older commit answered 504 to every payment, while its status was healthy. The payments were finalized.

**Cause.** The [confirmation for idle observers](bug-idle-node-refuses-large-request.md) is a new message, and both commits had wire version 4. No release has that version.

**Fix.** The wire version is 5, so the handshake refuses the older commit and names both values.

**Cost.** All nodes restart together, as they do after any release.

**Test.** The handshake's test of another wire version. No test compares two binaries.
