# Cuts in long Chinese documents changed tokens

- **Found by:** a lead from independent testing of 61933e7.
- **Symptom:** With a tokenizer like Llama 3's, two of five generated documents differed from `transformers`.
- **Cause:** Without spaces or single line breaks, a cut fell inside a word, or between punctuation and the line breaks
  that merge with it.
- **Fix:** Cuts respect Unicode whitespace, and otherwise follow a letter. Where both sides of a cut are unknown to a
  Unigram tokenizer, they first gave two unknown tokens. Each part now knows the preceding character, and omits a first
  token that fuses with it.
- **Attempts:** The continuation after a letter first had a line break as its context, which gave XLM-RoBERTa a space
  before it. The first rule also cut inside `<extra_id_0>` and `[INST]`; a cut now avoids the 64 bytes after an unclosed
  `<` or `[`, unless the part has no other word end (`test_cuts_in_text_without_spaces_keep_added_tokens`).
- **Test:** `test_cuts_in_text_without_spaces_keep_the_tokens` in `test_prepare.py`.
  `test_unknown_characters_around_a_cut_give_one_token` covers the unknown tokens.
