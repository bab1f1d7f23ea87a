# One archive file that a server answered with 403 hid all lower blocks

**Found by** a tester (a model), with a mock of S3, which answers 403 for an absent key.

**Cause.** A pass continued only after 404 or corruption, and the next one started at the same file. By reading, `receipt fetch --archive` gave up
at any failure of a file too, although the payment could be in the one before.

**Fix.** A list of statuses would miss cold storage and permissions. Skipping every failure would cost a timeout for each file of a dead server. So
`Archive::is_file_failure` asks for the index: while that is readable, only the file is skipped.

**Cost.** One request for each failure.

**Test.** `a_forbidden_file_costs_no_other_block_and_an_outage_ends_the_pass` and `a_forbidden_file_hides_no_receipt_of_a_lower_file`.
