# Rare tokens differ between the two tokenizer libraries

- **Found by:** leads from independent testing of 61933e7.
- **Symptom:** With NFC, 4 of 3,000 texts of random characters differed from `transformers` 5.27, and none of 4,000
  ordinary ones. With T5's tokenizer, 254 of 5,000 runs of repeated characters were divided differently, such as `---`,
  `---`, `-` for `-`, `---`, `---`.
- **Cause:** Python's library normalizes with the tables of Unicode 9. For Unigram, equally probable divisions are decided
  by rounding. A class of `transformers` gets correctly rounded scores, a generic tokenizer gets those of one inexact
  JSON parse, and ours were parsed two or three times.
- **Fix:** A later character is enclosed in noncharacters, which a step after the normalization removes. A generic
  tokenizer keeps its score literals. A class's scores are scaled by a power of two, so that they are integers, and the
  unknown piece carries the scaled penalty for unknown characters. Datasets of the releases are still recognized and
  repaired with the library's own behavior.
- **Cost:** Two rare kinds of text are refused, with their cause: a decomposition that is newer than Unicode 9 (135
  characters of Unicode 15 under NFKC, none under NFC), and ordinary text that normalizes to a class's unknown piece.
  T5 and XLM-RoBERTa normalize each text twice.
- **Attempts:** Searching for a literal that the library reads exactly found none for 94 of 100,000 random scores. The
  library cannot replace a loaded tokenizer's model. Normalizing before the library would compose the `>` of a special
  token with U+0338.
- **Not checked:** The tables of `Lowercase`, `StripAccents` and `BertNormalizer`.
- **Test:** `test_*_combining_marks_are_normalized_as_in_transformers`, `test_*unigram_ties_are_broken_as_in_transformers`,
  `test_recent_decomposition_is_refused` and `test_unknown_token_as_ordinary_text_is_refused` in `test_prepare.py`.
