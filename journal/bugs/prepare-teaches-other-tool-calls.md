# `prepare` taught tool calls that the API forbids or does not recognize

**Found by** independent testers of imports and of serving.

**Symptom.** A model that was tuned on the API's own calls wrote `weather({...})` as content, or learned `arguments` as a JSON string. A
conversation's `tools` were refused, so no corpus had the API's prompt.

**Cause.** The gateway converted tools, calls and results before it applied the template, and `prepare` did not.

**Fix.** Both use `ChatPrompt` ([decision](../one-chat-renderer.md)). A taught call has the grammar's text, spacing and key order, and one
that the grammar forbids is refused.

**Cost.** The tokens of conversations with calls change. Earlier datasets are recognized under `Rules::Version5`. Each call of a
conversation with `tools` compiles a grammar.

**Test.** `every_taught_reply_is_returned_by_the_api` in `crates/gateway/tests/taught_replies.rs`, and
`call_that_the_api_cannot_return_is_refused` in `crates/data/tests/conversations.rs`.
