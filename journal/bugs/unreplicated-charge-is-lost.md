# A delivered answer is free if every copy of its charge is lost (inherent)

- **Found by:** the project itself, from the design.
- **Symptom:** An isolated gateway delivered an answer and lost its stored charges. The account paid nothing.
- **Cause:** The gateway delivers an answer before any peer has its charge.
- **Not fixed:** Any rule that charges it [also charges an answer that was never delivered](../billing-limits.md#lost-charges). The same holds for a power loss before the sync.
- **Test:** the expected failure `known_issue_delivered_answer_is_charged_after_the_loss_of_an_isolated_gateway`.

## A recovery dropped charges that it could have kept

- **Found by:** the project itself, by reading.
- **Symptom:** A gateway followed a recovery that lacked some of its entries. Its delivered answers were free, although the new ledger had their reservations.
- **Cause:** `discard_history` failed every started request, and the next lease update released those reservations.
- **Fix:** A complete answer stays if its reservation has survived. A charge or a reservation in the entries that the founders have given up stays lost.
- **Test:** `delivered_answer_is_charged_after_a_recovery_has_replaced_its_gateways_ledger`.
