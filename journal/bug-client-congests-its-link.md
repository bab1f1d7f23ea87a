# A client congested its own link

**Found by.** A client review (a model).

**Symptom.** 20,000 rows over 5 Mbit/s ended with exit code 3 after 35 MB. A statement over 1 Mbit/s
worked with one URL, and always failed with four.

**Cause.** 32 batches started at once, each request had 5 s in all, and each was also sent to the next
node every second although it made progress.

**Fix.** The timeout applies to each chunk of an answer, and no other node is asked while one arrives.
The progress of an upload is not observable, so settlements pass a window that grows with quick
acknowledgements and shrinks with late ones.

The first window judged by the whole latency. A review (a model) showed that a node which took 1.1 s then
throttled 30,000 rows into exit code 3 after 259 s. Only latency above the lowest one counts now
(`the_window_grows_at_a_constant_latency_and_shrinks_when_a_queue_forms`). That case takes 13 s, against
8 s without a window. The 20,000 rows over 5 Mbit/s take 57 s and still send 33 MB. Each is one run.

**Cost.** A bulk settlement needs five round trips to reach its full window. While no answer comes, one
window starts in each three quarters of a slot. A node that stops in mid-answer costs 5 s. Uplinks below
5 Mbit/s were not measured.

**Test.** `a_bulk_settlement_sends_one_batch_until_the_first_answer` and
`an_answer_is_neither_given_up_nor_requested_again_while_its_bytes_arrive`, in both libraries.
