# A statement from a node with a slow clock omitted the last block

**Found by.** The client review (a model).

**Symptom.** With one node 5 s behind, 10 of 15 commands and 12 of 15 TypeScript statements succeeded
without a payment inside their bounds.

**Cause.** The node judged by its own clock whether a bound had passed, and the clients ignored
`is_open_ended`.

**Fix.** The node adds its measured clock lag. Both libraries treat an open-ended page below a bound that
has passed by their own clock as a failure of that node. TypeScript returns the height.

**Cost.** A client whose clock is ahead retries until the bound has passed.

**Test.** `a_node_whose_clock_is_behind_judges_an_upper_bound_by_the_clocks_of_its_peers`, and
`a_statement_that_is_open_below_a_passed_bound_is_a_failure_of_its_node` in both libraries.
