# `echo` did not repeat the prompt

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** Special tokens and a leading space were missing from the echoed text. An answer also lost its first space
  after a prompt that ended in four special tokens.
- **Cause:** The text was decoded from the prompt's tokens, without special ones. The answer's decoder took the last
  four tokens as its context, even if they had no text.
- **Fix:** A string is echoed verbatim, and its tokens are located in it for `text_offset`. Token IDs are decoded with
  special tokens. The context skips up to 256 special tokens.
- **Test:** `echo_starts_with_the_prompt_verbatim` in `crates/gateway/tests/text.rs`.
