# The validator refused schemas that 0.5.0 had accepted

- **Found by:** an independent tester of answers, by reading. We confirmed it on real processes. No release had it.
- **Symptom:** A strict schema got a 400 if it had `"required": true` in a property, or a repeated name in `required` or `type`.
- **Cause:** The validator checks a schema against its metaschema, and llguidance does not.
- **Fix:** The validator's copy loses such a `required` and the repetitions. A keyword with a value of the wrong type can still get a 400.
- **Cost:** None.
- **Test:** `validate_any_json_against_schemas_of_any_draft`.
