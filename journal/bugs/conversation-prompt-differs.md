# Replies did not follow the API's prompt

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** With a template that renders the last turn specially, the question was a target and the system message
  was lost.
- **Cause:** The answered chat was stored, and everything after its common prefix with the prompt became a target.
- **Fix:** The prompt's own tokens are stored, then the reply. If the answered text does not start with the prompt, a
  marker after the previous message locates the reply. A template whose reply does not continue its generation prompt,
  such as one that opens `<think>` only there, is refused. A token that would span the boundary is split.
- **Test:** `reply_follows_the_prompt_of_the_api` and
  `template_whose_reply_does_not_continue_the_generation_prompt_is_refused` in `data/tests/conversations.rs`.
