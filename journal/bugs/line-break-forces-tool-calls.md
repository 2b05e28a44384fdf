# The grammar forced a model to repeat a tool call

**Found by** an independent tester of serving.

**Symptom.** A model that was trained to make one payment made six, until `max_tokens`.

**Cause.** After a call, a line break could only start the next call. The plain template ends a reply with `\nUser:`.

**Fix.** With `tool_choice` `auto`, any text may follow a call. Otherwise whitespace or the template's stop string may. No text after a call
makes another one mandatory.

**Test.** `every_taught_reply_is_returned_by_the_api` in `crates/gateway/tests/taught_replies.rs`.
