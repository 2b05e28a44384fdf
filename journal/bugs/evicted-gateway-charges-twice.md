# An answer was charged twice after its gateway's eviction

- **Found by:** an independent tester's check of the clients' record.
- **Symptom:** With default settings, an outage of 16 to 30 s made 5 of 11 waiting requests without an idempotency key pay twice. 0.5.0 did so with `eviction_timeout = "10s"`.
- **Cause:** A reservation committed just as its gateway was cut off. The eviction moved it to the lease's replaced process, under the incarnation that was still running.
  The gateway returned and reserved the waiting request again, so it existed twice. The lease update settled one copy, and the signed final charges the other.
- **Fix:** A reservation removes the replaced one of the same incarnation and request, so a request has at most one. The replay of earlier releases' entries keeps both.
- **Rejected:** Failing such a request, and guarding only the gateway's own proposal, which leaves the peers' copies of the charge.
- **Left:** Amounts that 0.5.0 has charged twice are not refunded.
- **Test:** `request_that_is_reserved_again_after_an_eviction_is_charged_once` in the ledger.
