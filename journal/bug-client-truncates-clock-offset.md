# The clients ignored a clock offset of less than one slot

**Found by.** The second client review (a model).

**Symptom.** Through an observer whose clock was 3.5 s behind, a payroll took the balance from before the
payer's last payment, and paid a part of an uncovered file.

**Cause.** The offset was truncated to whole slots before it corrected the node's slot.

**Fix.** It is applied to the time within the slot, in both libraries.

**Cost.** None.

**Test.** `a_clock_offset_of_less_than_a_slot_still_corrects_the_slot`, in both libraries.
