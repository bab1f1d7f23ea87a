# In a large network, withholders kept their leaves, relays and turns

**Found by.** A run on 140 machines of two cores, in which a quarter of stake withheld for nine slots. Traced by a model in the simulator.

**How it showed.** Each of those slots was final after 4.4 to 5.3 s instead of 2.7, and the p99 was 8.93 s.

## Where the time went

One simulated slot, in ms after its start. The nodes mostly waited.

| Step | Healthy | With withholders | Waited for |
|---|--:|--:|---|
| Votes signed | 85 | 226 | up to 470 more in a withholder's turn to propose |
| Leaves start | 116 | 380 | the withholders' votes |
| Merged proofs sent | 1,051 | 1,400, half of them | |
| Leaves sent | | 2,134 | the cut-off time |
| Raw votes sent | | 2,464 | a fallback step, and the collectors |
| Justified, median and 90% | 1,229 | 2,593 and 3,083 | lists that relays lost |
| Raw confirm votes sent | | 3,999 | the confirm round's cut-off time |
| Final, median and 90% | 1,962 | 4,083 and 4,453 | |

**Cause.** Only provers that broadcast were judged, after two misses: a few of 35 withholders, whom other withholders then replaced. And a stake-aware plan leaves a sixth of stake in the reserve, so even a perfect tree had 62.5% of stake. The reserve waited for the cut-off time, because all hosts seemed live.

**Fix.** At the cut-off time every honest host publishes its votes, so the round shows who did not. If fallbacks complete a quorum after that time, each live host without a vote in any broadcast is *absent*:

- The proposer's roster omits it, unless the quorum needs it. Release 0.2.0 derives the same plan from that roster.
- From the next round on, even under a plan that has it, it does not relay, collect or get a turn, no position waits for it, and its stake does not hold back the reserve. Its position's inputs also go to the next prover.
- One of its votes in any broadcast ends the absence. A host that the plan omits sends one vote to its collectors for this purpose. Release 0.2.0 does not, so an absence also ends after 32 slots.

The rule applies above 65 hosts, where links can carry raw votes.

Rejected by reasoning, not measured:

- **Exclusion.** A quorum forms before the last honest votes arrive: a tenth of the nodes marked 42 hosts or more, of which about 35 withheld. An excluded node gets no broadcasts, and cannot clear itself.
- **Listing absent hosts as slow provers.** Their stake would stay in the plan, which then still lacks a quorum.
- **Acknowledging inputs.** It would help the first slot too, but 0.2.0 treats an unknown message as a fault.

## Figures

The median node's time of finality in the four slots of a fault of a quarter of stake, in seconds. Simulated: 140 nodes of two cores in three regions, one binary with the rule off and on.

| Fault, seed | Before | After |
|---|---|---|
| `withhold`, 140523 | 2.6, 4.4, 4.0, 4.0 | 2.6, 3.7, 2.3, 2.2 |
| `withhold`, 1 | 3.0, 3.5, 4.0, 4.4 | 3.0, 2.3, 2.3, 2.3 |
| `withhold` on 72 nodes, 1 | 3.8, 4.0, 4.2, 3.9 | 3.8, 2.1, 2.1, 2.1 |
| `withhold` on 72 nodes, 2 | 3.0, 4.0, 4.4, 4.3 | 3.0, 3.2, 2.1, 2.1 |
| `faulty_prover`, 1 | 3.0, 4.0, 4.1, 4.0 | 3.0, 2.3, 2.5, 2.4 |
| `faulty_prover`, 2 | 2.9, 4.0, 4.0, 4.0 | 2.9, 2.9, 2.3, 2.3 |
| `faulty_collector`, 1 | 2.8, 4.0, 2.5, 2.6 | 2.8, 3.3, 2.3, 2.3 |
| `faulty_collector`, 2 | 2.8, 3.9, 2.4, 2.4 | 2.8, 3.3, 2.3, **2.6** |

With `faulty_relay`, with killed nodes and without a fault, two seeds each differ by at most 10 ms. No run excludes a node that was not excluded before. The parts of the rule were not measured apart.

The whole scenario has a simulated p99 of 6.9 s, and every slot is final by 3.4 s.

Overloaded nodes (`--cores 1 --node-weight 2`, final after 4 to 6.5 s) mark honest hosts in most rounds: the median node up to 23, mostly 0 to 3. One run each, healthy, with killed nodes and with `faulty_relay`: a slot's finality moves by -210 to +190 ms. The last exceeds the lag limit with the rule and without it.

**Cost.** An honest host that is marked loses its jobs and its turn for about a slot. A host of 0.2.0 can stay in the reserve for 32 slots. No format changes.

**Open.** The first failed round is as slow as before, and it recurs every 33 slots. A withholder that sends one vote in each slot is never absent: see [that attack](bug-withholder-keeps-its-duties.md).

**Test.** `hosts_without_a_vote_in_a_failed_tree_are_absent_and_delay_no_later_round`, `one_vote_ends_the_absence_of_a_host_that_the_plan_omits`, `a_roster_omits_absent_hosts_unless_the_quorum_needs_them` and `an_absent_host_has_no_turn_but_its_block_counts`.
