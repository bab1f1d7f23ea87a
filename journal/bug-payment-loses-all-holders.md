# An acknowledged payment can lose all its holders

**Found by** the review of the checkers (a model), by reading.

**Cause.** Just over a third of stake held it, so disk losses and absent nodes together could cover all holders.

**Partly fixed.** Up to 32 nodes a quorum holds it, so every quorum keeps a holder while under a third of stake loses its disks. Above that, no sample can tell two thirds from slightly less, and exactly two thirds must pass. Asking every node would make each node's packets grow with the network again. A host with two thirds of stake is still its own quorum; losing its disk exceeds the fault model.

**Test.** `an_acknowledgement_needs_a_quorum`; `known_issue_a_survey_passes_with_less_than_a_quorum_of_holders`.
