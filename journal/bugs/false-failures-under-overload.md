# Live replicas become unavailable under heavy overload

**Found by** the project itself ([overload.md](../overload.md)).

**Reproduction.** 62b3678 with `local --link 100mbit,80ms` for 200 s, on one core that it shared with compilers, on a machine with a load average of 7 a core. One run a row.

| Stages x replicas | Steps saved | Replicas marked unavailable | Quarantines | Elections, including the first |
| --- | --- | --- | --- | --- |
| 8 x 8 | 64 | 0 | 0 | 1 |
| 2 x 64 | 0 | 42 in stage 0 | 2, for withholding | 3 |

**Cause, by reading.** Timeouts grow with a margin of at most 10 s. A process that answers later than that cannot be told from a dead one, and each takeover adds load.

A higher limit would only move the threshold. It would also let one overloaded or dishonest lead delay its stage's failover for that long,
because a stage shares its lead's margin.

**Fix.** The coordinator measures the delay itself, by its blocks. While its margin is not zero, it extends every grace period by that delay, up to six margins.
That alone left one false failure: when the delay ended, a new coordinator believed a new lead, whose follower still waited 11 s for the previous one. So it
also excludes nobody for two margins after an election or an overdue entry. A failover without an overload is unchanged, and one under overload is that much slower.

**Test.** `control_timing::delay_above_the_largest_margin_causes_no_false_failure`, with a delay of 20 s. The same script passed once each with 25, 40 and 70 s.
The runs on real processes above were not repeated.

The other waits that were reported with this one are a [distant learner's promotion](distant-learner-without-reason.md), the
[quarantines of the rehearsal](../quarantine.md#long-steps), and two recoveries of 23 and 28 s that [fit the 30 s quarantine](../promise-check.md) and were not traced.
