# One burst got an honest observer restricted

**Found by** two reviews (models): it then refused most payments for 150 slots.

**Cause.** An observer sees no backlog, and members took its excess for a flood.

**Fix.** A restriction needs over a window of payments that were denied 1.5 s earlier, and over another window in the current slot. An honest origin stops after one window.

**Cost.** A flooding member is restricted later.

**Test.** The seeds of `grants.rs` fail if any origin is restricted.
