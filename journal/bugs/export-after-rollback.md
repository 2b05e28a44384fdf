# `export-stage` wrote an abandoned step on a node that was killed just after a rollback

- **Found by:** reading the code.
- **Symptom:** The command wrote the last step before the rollback, or failed.
- **Cause:** It searched only the segments, for any version that the stored ledger had ever saved. A rollback saves a checkpoint under a new epoch, and the
  node writes its segment only afterward. A recovery can likewise begin from an archived file.
- **Fix:** It considers only the versions of the ledger's timeline, and finds each by its digest in the segments or the archive. It no longer guesses among
  versions that precede an accepted loss.
- **Cost:** A node that has only abandoned versions exports nothing.
- **Test:** `checkpoint_files::stopped_node_exports_the_checkpoint_or_nothing_after_a_rollback`.
