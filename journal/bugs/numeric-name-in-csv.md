# An account named `-5` was not escaped in CSV

**Found by** independent testing of 61933e7, the leads on billing.

**Cause.** Negative amounts were exempted from escaping by the cell's text, not by its type.

**Fix.** Every string is escaped, and no number.

**Test.** `accounting::tests::escape_a_numeric_name_but_not_a_negative_amount`.
