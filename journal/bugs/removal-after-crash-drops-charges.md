# A gateway that was removed after a crash dropped its stored charges

- **Found by:** independent testing of bb19b77 (serving).
- **Symptom:** A partitioned gateway crashed, was removed, and restarted. In 3 of 3 runs it exited without charging the answers in `charges.log`.
- **Cause:** A [removed process](removed-gateway-drops-charges.md) signed only the charges of its own requests. The driver also sent nothing if the stored ledger already had the removal.
- **Fix:** A removed or replaced process also signs the stored charges, under the incarnation that numbered them. A reply names only a request ID,
  so each incarnation's charges are sent from their own temporary identity.
- **Cost:** A process whose ledger is outdated cannot tell which stored charges have committed, and sends them all. It exits one round trip later, or after 30 s if it reaches no voter.
- **Limit:** Such a process also accepts the reply of a voter whose ledger predates the reservations. It has then sent its charges to all voters once, and sends them again at its next start.
- **Test:** `stored_charges::gateway_that_is_removed_after_a_crash_sends_its_stored_charges`. The stored removal and two incarnations in one submission have no test.
