# `prepare` dropped a top-level `system`, and the fields of content parts

**Found by** an independent tester of clients and connectors.

**Symptom.** A conversation was trained without its system prompt, and a content part with `"weight": 0` became a target.

**Cause.** Only `tools` and `functions` were checked beside the messages, and content parts ignored unknown fields.

**Fix.** `prepare` refuses them. Other fields beside the messages are metadata, and stay ignored.

**Test.** `test_field_that_would_be_dropped_is_refused` in `tests/python/test_conversation_datasets.py`.
