# `prepare` dropped the start of a pipe

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** A corpus from `<(...)` or `/dev/stdin` lost its first 64 KiB, with exit code 0.
- **Cause:** The first record was read to detect conversations, and the path was then opened again.
- **Fix:** Only regular files are accepted, because Parquet, repairs and resumptions also read a file twice. A pipe must
  be written to a file first.
- **Test:** `pipe_is_refused` in `data/tests/formats.rs`.
