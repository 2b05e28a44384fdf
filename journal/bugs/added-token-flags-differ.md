# Four tokenizer settings gave other tokens than `transformers`

- **Found by:** independent testing of 967a107 (data), with random synthetic tokenizers.
- **Symptom:** `prepare` differed from `AutoTokenizer` for Code Llama without a `post_processor`, for a special token of Qwen2
  with `lstrip`, `rstrip` or `single_word`, for `rstrip` before an added whitespace token, and for `single_word` on such a token.
- **Cause:** Code Llama's class adds `bos_token` by default, and Qwen2's registers its special tokens again without flags. The
  other two are in the matching of added tokens, and were not traced.
- **Fix:** A new dataset or import is refused, and the error names the setting.
- **Cost:** A tokenizer with one of the last two combinations needs its flag removed.
- **Rejected:** Applying the two classes' rules, which would change the tokenizer of an existing import or a repaired dataset.
- **Test:** `test_setting_that_transformers_applies_differently_is_refused` in `tests/python/test_prepare.py`.
