# Tokens differed with `CodeLlamaTokenizer` and `split_special_tokens`

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Texts got an extra space, and the text of special tokens became control tokens.
- **Cause:** Only two classes were reproduced, and nothing read the setting.
- **Fix:** Nine classes are reproduced, and the setting applies; 0.3.0 cannot open a dataset that has it. Any other
  class is named in a warning, because the manual has promised that its `tokenizer.json` applies.
- **Test:** `test_tokens_equal_those_of_transformers` and `test_unknown_tokenizer_class_is_named` in `test_prepare.py`.
  The expected failure `test_known_issue_unknown_tokenizer_class_gives_the_tokens_of_transformers` shows another class.
