# Tokens differed for model types that the table lacked

- **Found by:** independent testing of cb327ef (connectors).
- **Symptom:** With `model_type` `gpt_bigcode`, `olmo3` or `phimoe`, `prepare` applied the declared class, which
  `transformers` ignores for those types. It also kept added tokens that only `tokenizer.json` had, which a class drops.
- **Cause:** A type that was missing from the table counted as one without a default class.
- **Fix:** Such a type is refused unless the declared class is generic, and so are such tokens.
- **Rejected:** A complete table, which each release of `transformers` would outdate.
- **Cost:** The user of another type must save its tokenizer to a new directory, as the refusal says.
- **Test:** `test_every_model_type_gives_the_tokens_of_transformers_or_is_refused` and
  `test_added_token_that_a_class_drops_is_refused` in `test_prepare.py`.
