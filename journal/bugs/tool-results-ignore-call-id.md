# Tool results were matched to calls by position

**Found by** an independent tester of clients and connectors.

**Symptom.** Two chats with opposite results for two parallel calls got the same prompt.

**Cause.** The conversion to text dropped `tool_call_id`, as most templates do.

**Fix.** Consecutive results are sorted by their calls. A result with an unknown ID, or one that skips a call, is refused.

**Test.** `results_follow_the_order_of_their_calls` in `crates/gateway/tests/taught_replies.rs`.
