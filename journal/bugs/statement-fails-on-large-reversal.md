# A statement failed after the reversal of a very large deposit

**Found by** independent testing of cb327ef.

**Symptom.** After a deposit above 2^63 was reversed in a later period, `statement` failed as a table and as CSV. JSON worked.

**Cause.** Those formats converted the report to a `serde_json::Value`, which has no integer below `i64::MIN` or above `u64::MAX`. `paid_amount` had the same
defect. No other serialized type has a 128-bit field.

**Fix.** The cells are taken from the report's JSON text.

**Test.** `proposals::statement_prints_a_reversal_above_the_range_of_i64_in_every_format`.
