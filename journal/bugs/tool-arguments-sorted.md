# The keys of tool calls were sorted

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** Training targets and the API's greedy answer differed from those of `transformers`, and large integers
  became floats.
- **Cause:** `serde_json::Value` sorts keys. Its `preserve_order` feature would have changed digests elsewhere.
- **Fix:** Tool calls are converted from their JSON text. An integer beyond 128 bits is refused.
- **Test:** `tool_calls_reach_the_template_as_written_or_are_refused` in `data/tests/conversations.rs`, and
  `keep_key_order_and_digits_of_tool_arguments` in `gateway/src/messages.rs`.
