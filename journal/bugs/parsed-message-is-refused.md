# The second turn through OpenAI's `parse` got a 400

**Found by** an independent tester of serving.

**Symptom.** `messages[1].parsed is not supported`, although OpenAI's packages add that field themselves.

**Cause.** Every unknown non-empty field of a message was refused.

**Fix.** `parsed` is ignored beside the content of an assistant's message, which it repeats.

**Test.** `parsed_answer_can_be_sent_back` in `crates/gateway/tests/taught_replies.rs`.
