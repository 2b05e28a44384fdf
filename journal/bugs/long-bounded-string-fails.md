# A long string with `maxLength` failed its answer

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** After about 9,500 characters the stream ended with "too many states". Objects with 800 properties failed
  at their first token with "Current row has 3207 items".
- **Cause:** A bounded string needs new lexer states for every character, and llguidance's counters were the only bound
  on memory.
- **Fix:** The worker's limits replace those counters. A `maxLength` above 32,768 is left to the validator.
- **Cost:** Without `strict`, such a `maxLength` is ignored.
- **Test:** `continue_long_strings_and_wide_objects` in `crates/data/tests/grammars.rs`.
