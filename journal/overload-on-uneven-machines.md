# Overload on uneven machines

**Problem.** Admission followed the fastest quorum, so a slower member fell behind without a bound, and [the next crash stalled finality](bug-admission-outruns-slowest-member.md).
