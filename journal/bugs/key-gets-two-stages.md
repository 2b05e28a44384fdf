# One key got two stages in one draw

**Found by:** Independent testing of 61933e7 (leads).

**Symptom:** A key applied as one operator's machine while its own machine applied. The ledger admitted both, and
neither got a certificate.

**Cause:** The draw checked all new operators before it admitted the first.

**Fix:** With `SafetyRules`, it repeats the check before each admission.

**Test:** The scripted `operators::admit_a_key_as_a_machine_or_as_an_operator_but_not_as_both_in_one_draw`.
