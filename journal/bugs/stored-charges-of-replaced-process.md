# A gateway that returned after a copy or an eviction left its last answers free

- **Found by:** independent testing of d1cc991 (charges), by reading. The eviction was found by looking for the same mistake.
- **Symptom:** A gateway stored a charge of 60 tokens, a copy without that record served, and the original restarted. Nothing was charged.
  The same followed an eviction, with or without a restart. If the copy had crashed with reservations, the voters told the original that its charges were settled.
- **Cause:** A replacement or an eviction moves the reservations to `Lease::replaced_process`. A running gateway looked for them only in the lease itself.
  That field also held only one process, so the next replacement overwrote it.
- **Fix:** A registered, active gateway proposes such charges as `FinalCharges`. It reserves nothing until they commit, because a new charge would overwrite
  `charges.log`. From protocol version 37, the ledger keeps the reservations of a gateway's last 8 replaced processes.
- **Cost:** Such a gateway answers one commit later. If it is stopped while still evicted, it exits with 1 after 30 s. A gateway that crashes repeatedly
  keeps up to 8 times as many released reservations in the ledger.
- **Limit:** After 65,536 entries, or 8 further replacements with open reservations, the charges are still lost and reported as settled.
- **Test:** `serving::settlements::restarted_gateway_settles_stored_charges_after_its_copies_have_crashed` and `evicted_gateway_settles_its_charges_after_its_return`.
