# Valid strict answers exceeded their CPU budget

- **Found by:** an independent tester of answers, in the new [validation](strict-answer-violates-schema.md). No release had it.
- **Symptom:** With eight fields of `^[\p{L} ]{1,100}$` and `n=32`, a request got a 400 after 21 s. Release 0.5.0 answered it in 1.1 s.
- **Cause:** Each choice and each call compiled the validator again. One compilation took about 2 s, because the validator's engine copies a Unicode class for each count of a repetition.
- **Fix:** A compiled grammar keeps its validators. That alone would still refuse a few dozen such fields, so a pattern above 256 KiB reaches the validator with `*` for its counts.
  Sharing equal patterns would not help fields with different counts.
- **Cost:** Only the grammar enforces the counts of such a pattern. The validator still checks its classes, where the grammar had erred. Before, it ignored a pattern above 10 MiB entirely.
- **Tests:** `test_many_choices_pass_a_schema_with_many_unicode_patterns`, and `validate_any_json_against_schemas_of_any_draft`.
