# `prepare` dropped fields of messages

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** `function_call`, `reasoning_content` and tool calls that the template ignores vanished, and the model was
  trained on empty replies.
- **Cause:** `prepare` had its own, laxer parser.
- **Fix:** It shares the API's validation, with `weight` as the one extra field. A record's `tools` were dropped too,
  and are refused.
- **Test:** `malformed_conversations_are_refused_with_their_line` and
  `tool_calls_reach_the_template_as_written_or_are_refused` in `data/tests/conversations.rs`.
