# The last answers of a gateway that a copy replaced were free

- **Found by:** independent testing of 17a57dc (stored charges).
- **Symptom:** A copy of a gateway's directory started while the original served 60 clients on links of 80 ms. In three rounds, 19, 24 and 14
  complete answers were not charged. A gateway that was stopped first lost none of 687.
- **Cause:** Peers close the old process's connections as soon as the copy connects, and the ledger refuses its lease updates. The copy's `charges.log`
  predates the last answers, and its first lease update deleted their reservations.
- **Fix:** From protocol version 36, that update releases the funds but keeps the reservations. The old process stops its HTTP server, signs its
  uncommitted charges, and sends them to the voters from a temporary identity. They are charged like those of an expired lease, and at most once.
- **Cost:** A replaced process with such charges exits one commit later, or after 30 s if it reaches no voter. After a crash, the ledger keeps the
  gateway's reservations for 65,536 entries, without their funds.
- **Attempts:** Two options were rejected without being built. Accepting the old process's lease updates does not help, because it has no connection.
  A copy that first asks the old process to stop needs a timeout, which delays every restart after a crash.
- **Test:** `billing::gateway_that_a_copy_replaces_charges_every_complete_answer`, and
  `serving::settlements::delivered_answer_is_charged_after_a_copy_replaces_the_gateway`, which was an expected failure and now also sends the old process's message.
