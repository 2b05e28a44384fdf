# A retry paid twice for one choice at one step

- **Found by:** independent testing of f03709e (the record of requests).
- **Symptom:** Three attempts of a request with 12 choices paid 87,240 instead of 85,504.
- **Cause:** The receipt had one step for all later choices, and a charge at another step cleared them all. Long choices
  of the first attempt settled at step 1 after short ones of the second had settled at step 2.
- **Fix:** From protocol version 35, each choice keeps its own step. Only a step that differs is stored.
- **Test:** `keep_the_receipt_of_a_choice_when_another_settles_at_an_earlier_step` in `ledger/src/metering/tests.rs`.
