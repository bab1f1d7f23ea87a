# Control traffic when nodes are late

**[W]** is 200 simulated nodes with a weight of 5 and two cores, under [the experiment with measured costs](real-fleets.md#in-the-simulator) (factor 1.6, stolen time). The pool and the seals are
charged 40% of their former cost. The load is 3,000 tx/s, and 9,000 from 12 to 28 s; 30% of stake is cut off from 17.1 to 41.1 s. Each figure is one run. Every rule here applies above 131 hosts only.

## Problem

A shortage of CPU time made a node send more. With a bare quorum, the slowest 5% of the nodes decide each round, and most of the additional packets went to exactly those.

| Lateness | Caused |
|---|---|
| A host's statement | A direct request from every node, 540 ms after half of its row. The host answered each, and then sent every further step to all. That also happened after the vote. |
| Statements that arrive one by one | A digest every 50 ms from each collector |
| A vote that misses its job | A fallback broadcast, with 999 announcements |
| A slow proof | A status to all 999 peers, and then a background job after every 800 ms |

## Changes

1. **Direct requests.** A new statement in a digest restarts their wait, within the time that was already allowed for a slow row. So the bound on faulty collectors stays at 1.2 s. None is sent after the vote.
2. **Digests.** From the fourth digest of an exchange on, a statement waits 100 and then 200 ms. The row's share of a quorum, and its completion, still go at once.
3. **Fallbacks are not announced.** An origin serves only 32 pulls anyway, and [subscriptions](subscriptions.md) repair the rest.
4. **Other announcements follow their proof**, in groups of 64, and their timeouts end at the same time as before. They have the highest priority, so 999 writes had overtaken the proof on a node's one network thread.
   The simulator has a thread for each class, and cannot show this gain.
5. **A new job time** goes to six proposers of each of the next three slots; the others read it in answers. A slow prover measures itself every four slots.

| [W], seed 1 | p99, s | Lag | Control transport from the cut on, ms a slot |
|---|--:|--:|--:|
| Before | 22.8 | 13 | 1,244 |
| 1 alone (with up to 600 ms beyond the bound) | 14.0 | 6 | 1,219 |
| 2 alone | 31.2 | 9 | 1,331 |
| 3 alone | 17.0 | 10 | 1,202 |
| All but the restarted wait of 1 | 8.5 | 2 | 898 |
| **All** | **8.1** | **2** | 883 |

No change suffices alone, and 4 and 5 were not run alone. Seed 23 went from 21.0 to 8.3 s, and had 12.4 s without the restarted wait. Seed 2 has 9.9 s and lag 3; its worst slots follow the heal.
Postponing the requests by up to 600 or 1,500 ms beyond the bound gained nothing. With the former cost of the pool, 1 to 3 did not prevent the collapse (38 s).

200 unweighted nodes beside a third of `faulty_collector` have a p99 of 6.57 s, before and after. Beside `faulty_relay` it fell from 10.6 to 7.8 s.

## A leaf's slowest host

Idle rounds took 1,450 and 890 ms on 1,000 real nodes, and 1,250 and 740 on 256, with the same trees. A leaf waited for all its live hosts, for up to 420 ms, and has 62 of them instead of 16.
The slowest of so many is about the 99.4th percentile, which signed 150 ms after the median when idle, and 250 to 790 ms at 3,000 tx/s. The 95th percentile signed after 75 to 150.
That agrees with the difference, but no job's start was recorded.

Now a position waits 25 ms for the last sixteenth of its live stake, and only if the proofs would be a quorum with twice that share missing everywhere. So a bare quorum still waits.
A late vote joins the parent's merge, as before. Among 400 aggregators of which 3% vote 250 ms late, the certificate is 38 ms late instead of 250.

400 simulated nodes with a weight of 2 have 31 hosts in a leaf. With 4% of their fsyncs taking 40 to 1,000 ms, three healthy slots were final 77, 143 and 3 ms sooner, and p99 before the cut fell from 6.53 to 6.42 s.
With the cut it was 7.9 s instead of 9.9, in one run each. 300 nodes keep lag 1 beside a third of `faulty_collector`, and lag 2 beside `faulty_prover`.

## Not adopted

- **Naming a block of last resort early** (8a10d01, removed in 009e8a1). After the cut of 256 real nodes, 95% had validated two blocks by 1,270 and 710 ms, but the first votes came at 1,882 and 1,653.
  That is 1,600 ms plus a hop, and once a step: the time at which a voter names a block that omits payments. We infer that a few voters saw an omission; the simulator did not reproduce it.
  They could join step 0 once the supporters and the absent, unheard stake are a quorum, because step 1 would choose that block anyway. 400 random seeds passed. But it changes a rule of the pre-vote, and treats a symptom.
- **A waker for each part of a connection.** The reader, the writer and the stall detector share one, and the control connection shares it with its session. Separate ones took 104 instead of 113 ticks of user time
  in `many_peers` (means of seven and six runs, with ranges of 85 to 118 and 107 to 121). That is 4% of the thread, and within the noise.
- **Probes every 8 s instead of 6.** They are 1,400 of a real node's 3,600 writes in a slot, but follow finality and so delay no healthy round. In a stall, an answer would have only 2 s before R9 discards the last one.
- **Fewer markers and keepalives.** Their writes are 330 and 210 in a slot. The markers feed the estimate of the uplink, which we could not test at this size.
