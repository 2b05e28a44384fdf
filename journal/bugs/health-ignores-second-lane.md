# `/health` stayed 200 at a gateway that could answer nothing

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** A gateway that reached one of the last stage's three replicas failed every request after 30 s.
- **Cause:** It reported only a stage without any reachable replica, but a verified answer needs results from two
  operators of the last stage.
- **Fix:** It counts the reachable operators. Following the outcomes of requests was rejected, because a load balancer
  sends an unhealthy gateway none that could clear the state.
- **Cost:** None.
- **Test:** `gateway_reports_a_stage_only_while_it_reaches_too_few_of_its_replicas` in
  `crates/simulator/tests/scripted/reachability.rs`.
