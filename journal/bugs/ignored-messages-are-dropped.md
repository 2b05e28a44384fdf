# Messages that the template skips were dropped, and `tools` with them

**Found by** an independent tester of clients and connectors.

**Symptom.** Under a template with branches only for `user` and `assistant`, a system message, a tool result and the description of the
tools vanished, with status 200.

**Cause.** Only `name` and `tool_calls` were checked, and the test for a system role asked only whether rendering succeeds.

**Fix.** One more rendering, with a marker in each message, finds text that the template skips, which is refused. With `tools`, results become user
messages, and the tools' description goes into the first message.

**Cost.** One more rendering of the template for each chat, and two with `tools`.

**Test.** `what_the_template_skips_is_converted_or_refused` in `crates/gateway/tests/taught_replies.rs`.
