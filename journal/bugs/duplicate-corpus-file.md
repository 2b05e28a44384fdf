# A file with two names put the validation data into training

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** With a link to a directory of the corpus, every held-out sequence was also trained on.
- **Cause:** Inodes were compared only between the two corpora.
- **Fix:** Each corpus reads an inode once, and reports the other names. Repeating a file no longer weights it; a
  mixture does.
- **Test:** `file_with_several_names_is_read_once` in `data/tests/formats.rs`.
