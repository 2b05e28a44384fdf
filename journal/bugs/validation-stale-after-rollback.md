# The validation loss was not measured again after a rollback to the same step

- **Found by:** independent testing of 61933e7 (operator's tools, by reading).
- **Symptom:** Not run. After a rollback between timelines that end at one step, no validation loss would appear, or a
  late one of the abandoned version.
- **Cause:** The node remembered the validated step after the ledger had cleared the result, and the ledger accepted a
  result of any version.
- **Fix:** The node asks only the ledger, which ignores results of abandoned versions.
- **Test:** `validation_of_an_abandoned_version_is_not_recorded`.
