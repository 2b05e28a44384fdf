# A coordinator with a very slow disk stays the leader (open)

**Found by** independent testing of 8dfceca, in the core. f175d61 stalls too.

**Symptom.** With 3 to 6 s for each write of the coordinator, the run stalled for about 60 to 140 s and then resumed by itself. Nothing was lost.

**Cause**, from the code. Only a [hung](blocked-coordinator-stays-leader.md) event loop loses its candidacy. One that blocks for seconds in each write still has a
tick within 30 s, but is too slow to coordinate.

**Why it stays.** Two changes were examined against the code, and neither was built.

| Change | Obstacle |
| --- | --- |
| Shorten the timeout, or renew the candidacy only after a punctual tick | If all voters are slow, none leads, and a slow run stops |
| Transfer the leadership to a faster voter | Probably sound, but it needs a comparison of the voters' delays and measurements under overload, for which no time was left |

**Test.** The scripted `known_issues::known_issue_coordinator_with_a_slow_disk_is_replaced`, whose control is a slow follower. It models the
blocked loop without the node's driver, so a fix there needs a test with real processes.
