# The last answers of a removed gateway were free

- **Found by:** independent testing of 33e58c5 (clients).
- **Symptom:** A gateway with 60 clients on links of 80 ms was removed. In two of three rounds, 17 of 358 and 24 of 307 complete answers were not charged.
- **Cause:** A gateway serves until the entry that removes it, and exits at that entry. The answers of its last commit latency were
  delivered and not settled.
- **Fix:** From protocol version 36, the exiting process signs and sends its charges [as a replaced one does](replaced-gateway-drops-charges.md),
  and the ledger keeps a departed gateway's expired reservations without their funds.
- **Cost:** A removed key can settle, once, each reservation that it already had, until 65,536 entries after their expiry. A removed gateway with
  uncommitted charges exits one commit later, or after 30 s if it reaches no voter.
- **Wrong guess:** This fix was first rejected, because a stolen gateway could then charge its reservations in full. An independent check by another
  model showed that it can do so anyway, until its removal commits.
- **Attempts:** Withholding the removal until the gateway has no reservation was not built. It needs a message that stops its serving, and a timeout.
- **Test:** `billing::gateway_that_is_removed_charges_every_complete_answer`, and `serving::settlements::delivered_answer_is_charged_after_removal_of_gateway`,
  which was an expected failure and now also sends the exiting process's message.
