# A raw token in a byte-level vocabulary gave other tokens than `transformers`

- **Cause:** The tokenizer library matches a token outside the byte-level alphabet, such as a raw line feed, by its bytes.
  `transformers` never produces it.
- **Fix:** A new dataset or import refuses such a token, unless it is an added token.
- **Rejected:** Requiring the whole alphabet would refuse vocabularies that merely omit unused bytes.
- **Tests:** `byte_level_token_outside_the_alphabet_is_refused_unless_it_is_added`.
