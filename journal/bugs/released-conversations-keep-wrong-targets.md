# Conversation datasets of 0.3.0 kept spliced and repeated targets

- **Found by:** the project itself, as the remainder of [the holdout](holdout-splices-conversations.md) and
  [repeated targets](conversation-targets-repeat.md).
- **Symptom:** In format version 2, replies followed another conversation's prompt, and targets repeated within a pass.
- **Cause:** Both fixes applied only to new datasets, because all replicas of a step must read the same targets.
- **Fix:** The reader omits the repeated targets, and those from a splice to the next start of a conversation. Splices
  follow from the splits' token counts. Training switches when protocol version 35 activates, which repeats the unsaved
  steps and changes the digest of a step's settings, so that no earlier result is checked against the new targets.
  Validation and `reference` switch at once. Files, digests and inputs are unchanged.
- **Cost:** The losses of such a run shift slightly at the upgrade. A dataset whose counts match by chance loses the
  targets of part of one conversation in each block.
- **Also examined:** The gradient is divided by all tokens, not by the targets. That is the documented rule: it gives a
  target the same weight in every step. Reported losses are means over the targets.
- **Test:** `spliced_holdout_gives_no_target_after_another_prompt` and `no_target_repeats_within_a_pass` in
  `data/tests/conversations.rs`.
