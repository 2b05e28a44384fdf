# Rare tokens differ between the two tokenizer libraries

- **Found by:** leads from independent testing of 61933e7.
- **Symptom:** With NFC, 4 of 3,000 texts of random characters differed from `transformers` 5.27, and none of 4,000
  ordinary ones. With T5's tokenizer, 254 of 5,000 runs of repeated characters were divided differently, such as `---`,
  `---`, `-` for `-`, `---`, `---`.
- **Cause:** Python's library does not reorder recently added combining marks. For Unigram, equally probable divisions
  are decided by rounding, and the Rust library reads a score up to one unit in the last place away from Python's value.
- **Fix:** None. Both causes lie in the libraries.
- **Attempts:** Two ways around the rounding were considered and not built. The library parses and prints each score
  before it reads it, so no spelling is sure to give the exact value, and scaling the scores to integers would change
  the penalty for unknown characters.
- **Test:** The expected failures `test_known_issue_recent_combining_marks_are_normalized_as_in_transformers` and
  `test_known_issue_unigram_ties_are_broken_as_in_transformers` in `test_prepare.py`.
