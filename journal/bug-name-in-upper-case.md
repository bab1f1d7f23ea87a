# A name in Turkish or German upper case paid again

**Found by** a tester (a model): `Nisan` and `NİSAN` each paid, as did `Straße` and `STRASSE`.

**Cause.** A lane comes from the name's lower case, which is no case folding.

**Fix.** The derivation stays. A spelling whose folded form has another lane is refused with that form, unless its own lane is already used. So
paid names keep their lanes, and all new lanes of one name are the same. Both libraries have this as a method of the client, since it reads the chain.

| Option | Why not |
|---|---|
| Derive the lane from the folded name | Paid names would pay again. |
| Do that only if the old lane is unused | An earlier release, or its draft, would still use the old lane, and pay again. |

**Names that 0.2.0 has paid.** After `Straße`, `STRASSE` still paid again. So before a lane's first use, the client also reads the lanes of the spellings with `ß` for `ss`, and `ı` or `İ`
for `i`. If one is used, it refuses the name with that spelling. It cannot adopt that lane, because the rows' references derive from the name.
This was first rejected for its cost: each `i` triples the spellings. They are now limited to 243, with the fewest replacements first.

**Limit.** That covers every spelling of a name with up to five `i`, and two replacements among ten. Rarer letters without a pair, such as ligatures, are not looked up. The offline functions `LanePosition::from_name` and `getLaneStart` accept every spelling.

**Cost.** Such names must be respelled, and take one more read. A new name takes one read for each spelling, 16 at a time: none for `may`, and 9 for `invoice-17`.

**Test.** `a_spelling_that_an_earlier_release_has_paid_does_not_pay_again_in_another_case`, `a_name_whose_other_case_has_another_lane_is_refused_unless_it_has_paid`, and `clients/lane-name-cases.json` in both libraries.
