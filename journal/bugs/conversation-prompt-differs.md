# Replies did not follow the API's prompt

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** With a template that renders the last turn specially, the question was a target and the system message
  was lost.
- **Cause:** The answered chat was stored, and everything after its common prefix with the prompt became a target.
- **Fix:** The prompt's own tokens are stored, then the reply. If the answered text does not start with the prompt, a
  marker after the previous message locates the reply. A template whose reply does not continue its generation prompt,
  such as one that opens `<think>` only there, is refused. A token that would span the boundary is split.
- **Stored runs:** Independent testing of 62b3678 noted that a run of 0.3.0 with such a template gets no further conversations, and
  real processes confirmed it: `propose dataset` refuses an edited template, because gateways render prompts with the template of any
  of the run's datasets. The refusal stays. 0.3.0 trained replies after a prompt that the API never sends, and appending them to the
  real prompt would teach the model to leave the block open. The upgraded run did train on replies that open the block themselves, on
  conversations rendered as text, and on a dataset from the `prepare` of 0.3.0. The first fails if the template removes the block.
- **Test:** `reply_that_opens_the_block_of_the_generation_prompt_is_accepted`, `reply_follows_the_prompt_of_the_api` and
  `template_whose_reply_does_not_continue_the_generation_prompt_is_refused` in `data/tests/conversations.rs`.
