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
- **Fix:** A complete answer stays if its reservation has survived.
- **Open:** A charge that has committed in the entries that the founders have given up stays lost (`known_issue_charge_that_a_recovery_has_given_up_is_repeated`). A returning node
  has the accounts' totals, but no signed charge, and its reservation may be lost too. Repeating it needs a proof from the other history. That was not built.
- **Test:** `delivered_answer_is_charged_after_a_recovery_has_replaced_its_gateways_ledger`.

## An evicted gateway's stored charges expired

- **Found by:** an independent review, by reading.
- **Symptom:** A gateway returned with its disk after 65,536 entries. The ledger had deleted its reservations, so its charges counted as settled.
- **Fix:** The age counts from the gateway's return. The ledger keeps 8,192 reservations of absent gateways that way, those of the latest first.
- **Cost:** Up to that many reservations of gateways that never return stay in the ledger.
- **Test:** `evicted_gateway_settles_its_charges_after_its_return`.
