# One `close-period` from a clock in the future blocked every later one

**Found by** independent testing of 61933e7, twice: stress, and the clients.

**Cause.** Labels must increase, and nothing compared a label with another clock than its proposer's.

**Fix.** With `SafetyRules`, a label more than 10 minutes ahead of the coordinator's clock is refused, and a stored one that far ahead blocks nothing.

**Test.** `refuse_a_closing_from_the_future_and_continue_after_a_stored_one` in the ledger.
