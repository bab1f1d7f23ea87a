# After a clock step, a valid statement cursor counted as one of another chain

**Found by.** The second API review (a model).

**Symptom.** A node that had just been cut off, and whose clock stepped back by 10 s, answered 404 instead
of 503.

**Cause.** It bounded the chain's height by its own clock, before it had noticed the loss of its quorum.

**Fix.** A cursor up to 8 blocks above the tip is possible whatever the clock says.

**Cost.** Such a cursor of another chain gets 503 until its height is finalized, and then 404.

**Test.** `a_clock_that_has_stepped_back_does_not_make_a_cursor_one_of_another_chain`.
