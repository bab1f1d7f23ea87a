# Both clients took another payment's status for their own

**Found by** a tester (a model). A relay replayed an earlier payment's answer, and `pay --wait` printed that id with exit code 0.

**Cause.** Answers were matched with requests by position only.

**Fix.** An answer with another id is an invalid response, so the client asks the next node. Many mocks of the tests answered with a fixed id or none, and
now repeat the requested one; their assertions are unchanged.

**Cost.** None.

**Test.** `the_status_of_another_payment_is_not_taken_for_this_one`, and the same in TypeScript.
