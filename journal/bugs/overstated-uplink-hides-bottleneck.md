# A far too high `--uplink` gave a wrong bottleneck

- **Found by:** the project itself ([bottleneck.md](../bottleneck.md)).
- **Symptom:** With an uplink of 1.5 Mbit/s declared as 100, `status` named a downlink.
- **Cause:** An uplink's time followed the node's own estimate of its rate, so only the receivers' times were long.
- **Fix:** A replica also reports its reception times from the previous, its own and the next stage. A boundary that is three times as slow in one direction has a slow sender or
  a slow receiver. If the sender's replicas are also three times as slow among each other, the time counts as their uplink's.
- **Cost:** Three more numbers in a heartbeat and in a stage's report.
- **Tests:** `bottlenecks::slow_uplink_is_named_despite_a_far_too_high_uplink_option`, and `tell_a_slow_uplink_from_a_slow_downlink_without_the_senders_estimate` for every stage and direction.
