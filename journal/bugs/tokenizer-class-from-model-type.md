# GPT-2's tokenizer lost its end-of-sequence token

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** Documents ended with a newline, also with RoBERTa's and T5's files.
- **Cause:** The class, and with it the default special tokens, came only from `tokenizer_class`.
- **Fix:** `model_type` selects the class as in `AutoTokenizer`, and a special `eos_token_id` is the last resort.
- **Test:** `test_tokens_equal_those_of_transformers` in `test_prepare.py`.
