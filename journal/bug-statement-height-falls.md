# A statement at a lagging node reported too low a height

**Found by.** The API and history reviews (models).

**Symptom.** A descending statement that ended at a lagging node named that node's tip. A client that
continued at `height + 1` booked payments twice, in 27 of 36 random runs.

**Cause.** The route used its own tip whenever the cursor's height was not below it. A poll with
`from_height` had the same fault, and a cursor above the tip got the 404 of another chain.

**Fix.** A node waits for every block that a request presupposes, if the clock allows that block to
exist, and otherwise answers 503. Answering 503 for every cursor above the tip was rejected: one of
another chain would be retried forever.

**Cost.** Such a request waits for up to 4 s.

**Test.** `a_lagging_node_never_reports_a_height_below_that_of_an_earlier_page`.
