# A model could not call tools if `<tool_call>` was a special token

**Found by** an independent tester of serving.

**Symptom.** The call's first token had a probability of 0.9998, but was masked, and the customer paid for nonsense. Special tags for
reasoning were masked in every chat with `tools` too.

**Cause.** The grammar's vocabulary gave special tokens no bytes, and the decoder dropped them before the parser saw them.

**Fix.** The tokenizer loads the two tags as ordinary added tokens, which does not change any encoding. Free text in the grammar allows the
other special tokens by their IDs.

**Cost.** Such tags now appear in answers without `tools` too.

**Test.** `every_taught_reply_is_returned_by_the_api` in `crates/gateway/tests/taught_replies.rs`.
