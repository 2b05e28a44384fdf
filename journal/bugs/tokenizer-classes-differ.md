# Tokens differed with `CodeLlamaTokenizer` and `split_special_tokens`

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Texts got an extra space, and the text of special tokens became control tokens.
- **Cause:** Only two classes were reproduced, and nothing read the setting.
- **Fix:** Ten classes are reproduced, and the setting applies; 0.3.0 cannot open a dataset that has it. Any other class
  is refused for a new dataset or import. Stored datasets are still opened, recognized and repaired.
- **Attempts:** At first another class only got a warning, and Cohere's tokens still differed.
- **Cost:** The user of another class must save its pipeline and declare it generic, as the refusal says.
- **Test:** `test_tokens_equal_those_of_transformers`, `test_cohere_class_gives_the_tokens_of_transformers` and
  `test_unknown_tokenizer_class_is_refused` in `test_prepare.py`.
