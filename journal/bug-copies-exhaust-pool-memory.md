# Copies filled the pool beside half-empty blocks

**Found by** a tester of the core (a model): with 14 members, a block limit of 1,200 and each request sent to all, 420 payments were refused throughout 4 slots.

**Cause.** The pool held six blocks, and each member stores its own copy of a simultaneous request.

**Fix.** Below the default block limit, the pool has two blocks for each member, up to six default blocks. Leaving copies undecided would not help: simultaneous ones do not know of each other.

**Cost.** Under a low limit, a flood can use more memory, but no more than under the default.

**Test.** `copies_at_every_member_leave_memory_for_a_whole_block`.
