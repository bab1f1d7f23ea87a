# Acknowledged payments expire during an outage

**Found by** `scenarios/partition.toml`: 885 on real processes.

**Cause.** A side with over a third of stake acknowledged until it noticed the partition, and the partition outlasted the payments.

**Partly fixed.** An acknowledgement now needs a quorum, and in the simulated scenario 2 of 52,925 expire. No fix is possible for a payment that is acknowledged just before an outage that lasts past its signed expiry: no block may be finalized without a quorum, and no later block may hold it. It gets the status `expired`.

**Test.** `an_acknowledgement_needs_a_quorum`; `known_issue_an_outage_can_outlast_an_acknowledged_payment`.
