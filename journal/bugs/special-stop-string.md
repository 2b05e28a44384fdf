# A stop string with a special token never matched

- **Found by:** Independent testing of 61933e7 (reports).
- **Symptom:** With `stop: ["<|im_start|>"]`, the answer continued to `max_tokens` and was charged for all of it.
- **Cause:** The matcher saw only decoded text, which omits special tokens.
- **Fix:** A stop string that contains a special token is matched against the text with its special tokens. Other stop
  strings see the text without them, so `end` does not match `<|im_end|>`.
- **Test:** `stop_string_with_a_special_token_ends_the_answer_and_its_computation` in `crates/gateway/tests/text.rs`,
  and the tests in `crates/gateway/src/stop.rs`.
