# Submissions were answered after about a second

**Found by** the check of the clients' record (a model), once, on a busy machine: 11 answers took up to 1.06 s. All were 504s.

**Cause.** Not proved for that run, whose client was itself up to 80 ms late. By reading, the 850 ms began only when the pool's thread read the request, and ended only when that thread ran again. The route waited for it without a limit.

**Fix.** The route counts from the request's arrival, and answers 504 by itself 25 ms after the deadline. The margin lets the pool's partial results win. No timer helps while the whole process gets no CPU time.

**Cost.** Behind a late pool, payments that were refused or acknowledged are undecided too.

**Test.** `a_stalled_pool_leaves_a_submission_undecided`.
