# A grammar masked the template's prefix of a reply

- **Found by:** an independent tester of the shared chat renderer.
- **Symptom:** A template in the style of Qwen3 puts an empty `<think>` block before each reply. A small model that was tuned with it made
  4 of 4 calls with `tool_choice: auto`, and 1 of 4 with `required`. `response_format` had the same fault, also with the space after the plain template's `Assistant:`.
- **Cause:** `prepare` teaches the block as the start of the reply, and the grammar allowed only a call or JSON there.
- **Fix:** If the grammar allows no free text, the prompt ends with the prefix. It is found by rendering the chat with a marker as its reply, and
  tokenized as `prepare` does, with the start of a call or of an object after it.
- **Rejected:** An optional prefix in the grammar. Its text would be part of the content, which then is no JSON.
- **Cost:** One more rendering for such a request, or three if the template rewrites earlier turns. The prefix counts as prompt tokens.
- **Test:** `prompt_has_the_reply_prefix_only_if_the_grammar_would_mask_it` and `every_taught_reply_is_returned_by_the_api` in
  `crates/gateway/tests/taught_replies.rs`. The tuned model was not run again.
