# `export-stage` replaced snapshots, checkpoints and imported stages

- **Found by:** a lead from independent testing of the fix for overwritten key files.
- **Symptom:** `--output` with the path of such a file replaced it, as if it were an earlier export.
- **Cause:** All of them have the format and the metadata of an export.
- **Fix:** Their names are refused, also behind a symbolic link: `stage-STEP-EPOCH-DIGEST` with any prefix, and
  `stage-INDEX` at step 0 of epoch 0. A renamed copy still counts as an export.
- **Rejected:** A marker in the metadata, which the exports of the releases lack.
- **Test:** `test_export_replaces_no_snapshot_checkpoint_or_imported_stage` in `test_import_options.py`.
