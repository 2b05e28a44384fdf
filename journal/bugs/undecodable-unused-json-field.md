# An unused JSON field stopped `prepare`, or made it read JSON Lines as text

**Found by** independent testers of imports and of clients and connectors.

**Symptom.** Half of a surrogate pair or `1e999` in any field was an error. In the first line of a file without an extension, these and
`NaN` made the whole file one raw text.

**Cause.** Every field was decoded, and the detection of the format had a stricter parser than the records.

**Fix.** Both share one parser, in which an unused field that cannot be decoded is null.

**Test.** `test_undecodable_value_in_an_unused_field_is_ignored` in `tests/python/test_conversation_datasets.py`.
