# With `split_special_tokens`, a special `<tool_call>` was dropped

- **Found by:** an independent tester of the shared chat renderer.
- **Symptom:** A model that generated the token made no call, because the answer's text lacked the tag.
- **Cause:** The tags became text by clearing their `special` flag. With `split_special_tokens` that would change the encoding, so it stayed set.
- **Fix:** With that setting, decoding skips the tokens of the tokenizer's own list, which lacks the tags.
- **Test:** `special_call_tag_is_text_and_keeps_its_encoding` in `crates/data/tests/tokenizers.rs`.
