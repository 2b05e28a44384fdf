# Identical volunteers got very unequal work and earnings

**Found by** an independent tester of wide clusters, at 640 nodes: credited tokens ranged from 0.09 to 5.4 times an equal share.

**Symptom.** Without `--uplink`, 13 to 23 of 48 identical replicas had under a third of a share, and most of those none.

**Cause.** Three delayed trains of any size made a lower bound the uplink's capacity, for the life of the process. Pacing then kept
the trains too slow to raise it, and the planner took away the traffic that could have.

**Fix.** A node reports a rate only while long trains confirm it, pacing discards an unconfirmed capacity, and the planner assumes
that a working replica without a report is fast ([the decision](../uplink-evidence.md)).

**Cost.** A slow link without `--uplink` has an equal share for several steps, and again when the confirmation of an idle one expires.

**Tests.** In `network/src/congestion/tests.rs`, over random delays: `delayed_short_trains_are_not_reported_as_a_capacity`,
`estimate_from_delayed_trains_does_not_throttle_later_bursts` and `report_of_an_idle_uplink_expires_later_each_time_that_it_is_confirmed`.
`filled_uplink_is_reported_despite_delays_and_short_buffers` guards the other direction.
