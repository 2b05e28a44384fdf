# One `echo` request blocked a gateway

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** A prompt of 1,200 U+FFFD kept the HTTP thread busy for 42 s, and its free retry did so again.
- **Cause:** Every streamed chunk decoded the whole prompt, and the decoder decoded a run of U+FFFD again for each
  token.
- **Fix:** The parser decodes a prompt once, off the HTTP thread. The decoder withholds text only while the last bytes
  begin a character, and for at most eight tokens. Flushing all pending tokens would have split characters. Reading a
  stored answer now yields to other connections.
- **Test:** `stream_withholds_bounded_text_in_runs_of_replacement_characters` in `crates/data/tests/tokenizers.rs`.
