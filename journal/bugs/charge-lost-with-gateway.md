# A lost gateway's answers are free (narrowed)

- **Found by:** A known limit of the design, shown again by independent testing of 61933e7 (the record of requests).
- **Symptom:** An answer was free if its gateway crashed or was cut off between the last write and the commit.
- **Cause:** Only the gateway's memory held the charge, and an expiry or a restart deleted its reservation.
- **Fix:** From protocol version 35, an expiry releases the funds but keeps the reservation, and a later settlement is
  charged if free funds cover it. A gateway stores its uncommitted charges, and its next process proposes them before it
  takes over the lease. Each reservation is settled once, so an old or repeated record charges nothing.
- **Cost:** A gateway with uncommitted charges replaces one small file up to four times a second. The ledger keeps expired
  reservations until their gateway returns or is evicted.
- **What remains:** A socket write cannot be atomic with a commit or a disk write. A gateway that is lost just before a
  write and one that is lost just after it leave the same ledger and the same disk, so any rule either charges for an
  answer that was never written or gives one away. The collective bears that loss, which the gateway's reservations
  bound. [Charging after delivery](../charging-after-delivery.md) has the other options.
- **Follow-ups:** [A corrupt record](corrupt-record-drops-charges.md), [a failed write](failed-record-write-not-repeated.md) and
  [insufficient funds](late-charge-dropped-whole.md) each dropped stored charges.
- **Wrong guess:** Two examinations took that argument to cover the whole time until the commit, which lasts as long as an
  outage. It covers only the time until the disk write.
- **Test:** `charge_delivered_answer_after_expiry_of_its_lease`, `charge_delivered_answer_once_after_restart_of_its_gateway`
  and `drop_late_charge_that_exceeds_quota_or_that_retry_has_paid` in `simulator/tests/scripted/serving/settlements.rs`,
  and `test_charge_during_a_ledger_outage_survives_a_crash` in `tests/python/test_gateway_limits.py`.
  [Replicated charges](../replicated-charges.md) later replaced the expected failure.
- **Independent check:** Another model read `stored_charges.rs` and ran the expected failure, which charges 0 of 60
  tokens. It restarts the gateway before `Finish`, where a delivered answer and an undelivered one are the same state,
  so the argument holds. It proves that some window remains, but not its length: `WRITE_INTERVAL` adds up to 250 ms,
  which more syncs would remove. Nor does it cover a gateway that returns after its eviction, which still has its
  charges while the ledger has deleted their reservations.
