# A follower waited without end for headers that no upstream had

**Found by.** The followers' design review (a model). Releases before 0.2.0 pruned headers with their blocks.

**Cause.** A node continues without a link to its tip once a quorum answers that it lacks the headers. Upstreams have no stake.

**Fix.** For a follower, all working upstreams count as that quorum, after 8 slots instead of 2. A timeout or a failed exchange is no such answer.
It then acts like a node: its old blocks answer 503 until headers link them, and a conflict that they show ends the process.

**Cost.** While every other upstream is down, one can make a follower that is far behind stop serving its old blocks, until another supplies the headers.
The new state still needs a finality proof, as on the empty directory that was the remedy before.

**Test.** `a_follower_continues_only_if_all_working_upstreams_answer_that_they_lack_the_headers_above_its_tip`.
