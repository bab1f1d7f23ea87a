# Open: a payroll repeats an earlier release's payment that is still in transit

**Found by.** The author of the payroll rule (a model).

**Symptom.** 51dd9d3 signs a row on one machine. Before it is finalized, this release pays the file with
another state directory.

**Cause.** The earlier payment has a random reference and any expiry slot, so its id cannot be derived,
and it is in no block yet.

**Fix.** None is possible in the command. Its inputs are the same as without that payment, which may not
even have reached a node, and then it must pay. Waiting 15 slots only moves the window, because the old
release can start at any time.

**Cost.** None. Upgrade all paying machines, or let 15 slots pass between the releases.

**Test.** `known_issue_an_unrecorded_payment_of_an_earlier_release_that_is_still_in_transit_is_repeated`.
