# `prepare` refused valid tool calls

- **Found by:** an independent tester of the shared chat renderer.
- **Symptom:** A call was refused if it matched the second member of a discriminated union, or had `0.00001` under a `minimum`. Reading the
  grammar's compiler showed more cases: `5.0` as an integer, U+007F in a string, keys that only `required` names, objects under `enum` or
  `patternProperties`, and `allOf` before `properties`.
- **Cause:** The keys were sorted by the first member that lists them all, and numbers were spelled as Python does. The grammar of a bounded
  number has no exponent.
- **Fix:** The validator of strict answers selects the member, and keywords apply in the schema's order, as in the grammar. If the grammar
  refuses Python's spelling, a plain decimal one is taught. Python's stays first, because later prompts spell the call that way.
- **Test:** `valid_call_is_taught_as_the_grammar_allows_it` in `crates/data/tests/conversations.rs`.
