# `--accept-loss` was refused for a forming run with an empty stage

- **Found by:** the project itself.
- **Symptom:** A forming run that had lost two first voters could not be recovered while a stage had no member.
- **Cause:** An accepted loss needed an answer from every stage, because a ledger with an empty stage could be an old disk's.
- **Fix:** A forming run needs only its voters. Instead, such a loss [covers no trained step](restored-voters-recover-forming-run.md).
- **Test:** `old_disks::forming_run_accepts_a_loss_with_or_without_an_empty_stage`.
