# After instruction tuning, a base model's answers never stopped

**Found by** an independent tester of imports.

**Symptom.** The model wrote `<|im_end|>` as trained, and the gateway hid it and continued: 93 charged tokens instead of 6.

**Cause.** Only the tokenizer's settings gave stop tokens, and those of a base model lack the token with which the template ends a reply.

**Fix.** That token is derived from the run's present template, so existing runs stop too. If a template ends a reply with no special token,
`prepare` teaches `eos_token` there. If the tokenizer has none either, no answer can stop, and `prepare` warns.

**Cost.** The token also ends completions.

**Test.** `every_taught_reply_is_returned_by_the_api` in `crates/gateway/tests/taught_replies.rs`.
