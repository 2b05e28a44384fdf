# An open invitation was assigned a guarded stage

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** A node with an operator's key and an open invitation got the operator's stage and the dataset, and never a
valid certificate.

**Cause:** The draw treated any candidate with an operator's key as a further machine.

**Fix:** Voters refuse it with `VettingRequired`, and with `SafetyRules` so does the ledger.

**Test:** The scripted `operators::refuse_an_open_invitation_for_the_key_of_an_operator`.
