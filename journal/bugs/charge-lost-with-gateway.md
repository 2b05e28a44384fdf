# A lost gateway's answers are free, and a late retry elsewhere pays again

- **Found by:** A known limit of the design, shown again by independent testing of 61933e7 (the record of requests).
- **Symptom:** An answer is free if its gateway is lost between the last write and the commit. A retry at another
  gateway pays in full once the served step has advanced.
- **Cause:** A socket write and a ledger commit cannot be atomic. The weights of an earlier step are gone, and only the
  gateway that completed an answer stores it.
- **Fix:** None. A gateway that is lost just before a write and one that is lost just after it leave the same ledger, so
  any rule either charges for an answer that was never written or gives one away; the collective bears that loss, which
  the gateway's reservations bound. A later step's answer is new work, so giving it away would let one payment buy an
  answer from every step. Fetching the stored answer from its gateway would help only while that gateway runs and is
  reachable, and then the client can retry there. [Charging after delivery](../charging-after-delivery.md) has the other
  options.
- **Second examination:** By reading; nothing was built. The argument for the lost gateway holds. That for the retry does
  not show that no fix exists, because a client behind a load balancer cannot choose its gateway. No ledger rule helps:
  a free answer from other weights is [a bug that was fixed](receipts-survive-rollback.md), and after a refusal the
  clients of `test_serving_faults.py`, which repeat a key until it is answered, would never finish. The remaining fix is
  to copy stored answers between gateways. It needs new messages, and a way to verify an answer whose attestations are
  MACs for another gateway.
- **Test:** `known_issue_delivered_answer_is_charged_after_loss_of_gateway` and
  `known_issue_retry_at_other_gateway_is_free_after_step_has_advanced` in
  `crates/simulator/tests/scripted/serving/retries.rs` are expected to fail.
