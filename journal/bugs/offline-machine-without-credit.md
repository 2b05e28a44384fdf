# The dashboard showed no credit for an operator's offline machine

**Found by** independent testing of 61933e7, the dashboard.

**Cause.** A former member had no operator in the overview.

**Fix.** It has one, and the page finds credit and stage through it.

**Test.** `test_offline_machine_shows_its_operator`.
