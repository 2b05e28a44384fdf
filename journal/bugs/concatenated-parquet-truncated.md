# `prepare` read part of concatenated Parquet files

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Two files joined with `cat` gave the rows of the first, with exit code 0.
- **Cause:** The last footer was applied to the first file's pages.
- **Fix:** The number of bytes that the footer does not account for bounds the offset of the last file. That prefix is
  searched for a file boundary, which is refused. For a valid file the prefix is almost empty.
- **Test:** `concatenated_parquet_files_are_refused` in `data/tests/formats.rs`.
