# An unreadable checkpoint file counted as a copy

- **Found by:** two independent testers, of clients' records and of the operator's tools.
- **Symptom:** With `EIO` on one replica's checkpoint, a rollback never completed, and a newcomer that had asked this replica downloaded no checkpoint at all.
- **Cause:** A read error was retried for ever, and delayed all other loads. The replica stayed a holder, and each of its `Preparing` answers renewed the download.
- **Fix:** After three errors the file no longer counts, so the replica warns and downloads a replacement. It deletes nothing, and reads the file again every 30 s.
  A download leaves a source that has been preparing for 20 s plus 1 s for each 5 MB.
- **Cost:** Errors that last over 4 s on every holder cancel a pending rollback.
- **Tests:** `unreadable_checkpoint_is_replaced_for_a_rollback`, `last_copies_count_again_after_temporary_read_errors` and `source_that_prepares_forever_is_replaced`.
