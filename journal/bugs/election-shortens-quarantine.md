# An election ended a quarantine for withholding after 5 s

**Found by** reading 61933e7.

**Cause.** A new coordinator continued every quarantine in the ledger for 5 s, and relied on fresh evidence after that. A member
without work withholds nothing, so it got its work back and could stall the run again.

**Fix.** Such a quarantine continues for 150 s. The count of recurrences is not in the ledger, so it starts again.

**Test.** `continue_a_quarantine_for_withholding_after_an_election` in `simulator/tests/scripted/withholding.rs`.
