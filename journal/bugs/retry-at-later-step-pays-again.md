# A retry at another gateway paid again once training had advanced

- **Found by:** a known limit of the design, shown again by independent testing of 61933e7 (the record of requests).
- **Symptom:** A client behind a load balancer paid twice under one `Idempotency-Key`.
- **Cause:** Only the gateway that completed an answer stores it, and the weights of its step are gone. A receipt counted
  only for its step, so that one payment could not buy an answer from every step.
- **Fix:** From protocol version 35, a receipt counts at every step. An answer from another step still needs the funds of
  a new request, so a spent account gets none. It counts as unpaid work, and after seven of them the key gets a 409.
- **Cost:** One charge can buy answers to one request, with one seed, from eight steps. Volunteers earn nothing for seven.
- **Attempts:** Two options were rejected without being built. Refusing every retry at another step leaves a client whose
  stream was cut only a new key, under which it pays again. Copying stored answers between gateways helps neither after a
  cut stream nor after the loss of the gateway, and the attestations of an answer convince only its own gateway. An earlier
  examination concluded that no ledger rule helps; it overlooked that the number of free answers can be bounded.
- **Test:** `serving::retries::retry_at_other_gateway_is_free_after_step_has_advanced`,
  `charge_once_for_bounded_number_of_steps_and_rollbacks` in `ledger/src/metering/tests.rs`, and
  `test_retry_at_another_gateway_and_step_is_free` in `tests/python/test_charges.py`. The checks of recorded usage in
  `test_serving_faults.py` and `promise_billing.py` now allow one charge for each key, not for each key and step.
