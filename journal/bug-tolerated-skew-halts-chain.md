# Skew below 1 s halted the chain

**Found by.** The consensus review (a model), on real processes.

**How it showed.** With two clocks at +600 ms and two at -600 ms, two nodes reported `clock_skew` for as long as it lasted.

**Cause.** The lag limit holds for skew below 1 s from the true time, but R9 measured from the median and assumed symmetric paths. The two promises contradict each other: clocks at (+600, +600, -600) look like (0, 0, -1,200).

**Fix.** The lag limit is kept. Each probe bounds a peer's clock by an interval, and safety rests on a quorum's bounds. A node 1 to 2 s from the median abstains only while the others are a quorum and their slots succeed. A window of 1 s keeps the bug, and one of 2 s without the change of R7 gives a double vote in the model.

**Cost.** Such a node may now sign.

**Test.** `clocks_on_opposite_sides_of_the_true_time_form_a_quorum`.
