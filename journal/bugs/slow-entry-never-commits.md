# An entry that needed over 2 s never committed

**Found by** independent testers of consensus and of wide runs, and on 2,048 nodes, which saved one step in seven minutes.

**Symptom.** With syncs of 2.5 s in stage 0, nothing committed in 100 s, and the coordinator changed about 41 times. With 80 validators on
10 Mbit/s and eight pending saves, one step was saved in 75 s.

**Cause.** Only round 0 carries an entry, and it allowed 2 s. The empty block of round 1 named a successor, which began at round 0 again with
the same entry. That entry had every pending save, whatever the uplink, and went to each validator directly.

**Fix.** [Timeouts adapt across heights](../adaptive-timeouts.md), an entry's size follows the uplink, and [relays](../block-relays.md) spread
each block. The tester's runs now save two steps in 18 s with one change, and six steps in 8 s.

**Cost.** Failover is slower while the timeouts are extended. Those pages have the figures.

**Tests.** `constant_delays` in `crates/bft`, and the scripted `slow_commits`.
