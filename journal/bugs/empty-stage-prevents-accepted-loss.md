# `--accept-loss` is refused for a forming run with an empty stage (open)

- **Found by:** the project itself.
- **Symptom:** A forming run that has lost two first voters cannot be recovered while a stage has no member.
- **Cause:** An accepted loss needs an answer from every stage, because a ledger with an empty stage could be an old disk's.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_forming_run_with_an_empty_stage_accepts_a_loss`.
