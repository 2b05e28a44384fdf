# Live replicas become unavailable under heavy overload (open)

**Found by** the project itself ([overload.md](../overload.md)).

**Reproduction.** 62b3678 with `local --link 100mbit,80ms` for 200 s, on one core that it shared with compilers, on a machine with a load average of 7 a core. One run a row.

| Stages x replicas | Steps saved | Replicas marked unavailable | Quarantines | Elections, including the first |
| --- | --- | --- | --- | --- |
| 8 x 8 | 64 | 0 | 0 | 1 |
| 2 x 64 | 0 | 42 in stage 0 | 2, for withholding | 3 |

**Cause, by reading.** Timeouts grow with a margin of at most 10 s. A process that answers later than that cannot be told from a dead one, and each takeover adds load.

**Not fixed,** and no attempt was made. A higher limit only moves the threshold. It would also let one overloaded or dishonest lead delay its stage's failover for that long,
because a stage shares its lead's margin.

**Test.** `control_timing::known_issue_delay_above_the_largest_margin_causes_no_false_failure`. With Tendermint nothing commits at that delay, so the test passed for a
while. The false failures commit once the delay ends, which it now waits for. Training resumes afterwards.

The other waits that were reported with this one are a [distant learner's promotion](distant-learner-without-reason.md), the
[quarantines of the rehearsal](../quarantine.md#long-steps), and two recoveries of 23 and 28 s that [fit the 30 s quarantine](../promise-check.md) and were not traced.
