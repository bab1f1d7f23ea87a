# watermarks export overwrote a merged file, and refused a node's own directory

**Found by.** The client review (a model); the refusal was known before.

**Symptom.** Another node's records in the output file were lost. A backup proposer's directory of the
first release was refused until it had started once.

**Cause.** Foreign records were ignored when recognizing an earlier export. The proposer of the last
proposal's block was taken for the owner, which is wrong in both directions if two nodes proposed in that
slot.

**Fix.** A file is replaced only if all its records are this node's. Any directory that does not record
its node gives an export that excludes every duty through the present, which is safe for any key.

**Cost.** After importing such an export, a node signs a few slots later.

**Test.** `an_operator_verifies_a_node_and_moves_its_watermarks`, and
`bin/slotfin/tests/compatibility.rs`.
