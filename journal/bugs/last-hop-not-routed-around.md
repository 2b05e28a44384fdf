# One cut link to the last stage failed all requests of a gateway

- **Found by:** Independent testing of 61933e7 (the record of requests).
- **Symptom:** Every request got a 503 after 30 s, although the gateway reached two other operators of that stage.
- **Cause:** The last hop has no receipt. The timeout named no replica, so every retry took the same lanes.
- **Fix:** After a timeout, a sequence penalizes half of the last-stage replicas that each silent lane could have used;
  penalizing all would change no route without verification. A replica that is the only candidate is avoided by all
  sequences for two minutes. Doing that for every timeout was rejected, because congestion would concentrate the load on
  two replicas.
- **Test:** `route_around_last_replica_that_cannot_reach_gateway` in
  `crates/simulator/tests/scripted/serving/progress.rs`.
