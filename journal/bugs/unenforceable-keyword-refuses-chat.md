# Without `strict`, ordinary keywords refused a chat

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** A lookahead, `\b`, or the bounds of an int64 or a float32 in any tool gave a 400 that named no reason.
- **Cause:** llguidance's `lenient` skips unknown keywords, but not unsupported values of known ones.
- **Fix:** `crates/data/src/grammar/schema.rs` drops such a pattern, or names it with `strict`, and rounds large bounds
  inward.
- **Cost:** A bounded number stays below 9 × 10¹⁸.
- **Test:** `test_an_unsupported_pattern_is_ignored_unless_strict` and the random schemas in
  `tests/python/test_schemas.py`.
