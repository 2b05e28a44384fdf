# Stage 1 is open to unvetted identities by default

- **Found by:** the project's own [audit](../../docs/audit.md).
- **Symptom:** With stage 1, unvetted identities complete a model with fewer tokens than training from scratch needs.
- **Cause:** `init` leaves `placement.unguarded_stages` unset, which means `[1]`.
- **State:** Open, and no fix was tried. `init` should write `[]`; founders can set that in `--config`.
- **Test:** The expected failure `test_known_issue_init_guards_every_stage` in `test_genesis_defaults.py`.
