# Inference starved training, and healthy replicas were quarantined

- **Found by:** independent testers of limits and of the dashboard.
- **Symptom:** Under 200 clients on 2 Mbit/s links, a healthy replica lost its work for 98 to 498 s, for withholding. With one
  stage at 2 Mbit/s, the step after each validation took 41 to 73 s instead of 4 to 7 s.
- **Cause:** Inference, which includes validation, had strict priority over tensors, both in the uplink's scheduler and within a
  connection. The stall timeout then blamed the awaited sender.
- **Fix:** Tensors keep half of a saturated uplink, and share a connection equally ([details](../overload.md)). The diagnosis is
  unchanged, because a withholder could claim any serving load.
- **Test:** `tensors_keep_half_of_an_uplink_that_serving_saturates`, and `benchmarks/overload.py`.
