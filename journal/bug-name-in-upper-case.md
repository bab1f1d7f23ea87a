# A name in Turkish or German upper case paid again

**Found by** a tester (a model): `Nisan` and `NİSAN` each paid, as did `Straße` and `STRASSE`.

**Cause.** A lane comes from the name's lower case, which is no case folding.

**Fix.** The derivation stays. A spelling whose folded form has another lane is refused with that form, unless its own lane is already used. So
paid names keep their lanes, and all new lanes of one name are the same. Both libraries have this as a method of the client, since it reads the chain.

| Option | Why not |
|---|---|
| Derive the lane from the folded name | Paid names would pay again. |
| Do that only if the old lane is unused | An earlier release, or its draft, would still use the old lane, and pay again. |
| Also look up each other spelling of a folded name | Each `i` triples them, for names as common as `invoice-17`. |

**Limit.** If 0.2.0 has paid `Straße`, then `STRASSE` pays again. The offline functions `LanePosition::from_name` and `getLaneStart` accept every spelling.

**Cost.** Such names must be respelled, and take one more read.

**Test.** `a_name_whose_other_case_has_another_lane_is_refused_unless_it_has_paid`, and `clients/lane-name-cases.json` in both libraries.
