# OpenAI's stream helpers repeated the first log-probability

- **Found by:** An independent tester of clients.
- **Symptom:** The accumulated `logprobs.content` had 13 entries for 12 tokens.
- **Cause:** The helpers start a choice from its first chunk and then append that chunk, which held the first token.
- **Fix:** A streamed chat with `logprobs` opens each choice with a chunk that has only the role.
- **Cost:** One more chunk.
- **Test:** `first_chunk_of_each_chat_choice_has_no_log_probability` in `crates/gateway/tests/api.rs`.
