# Stage 1 was open to unvetted identities by default

- **Found by:** the project's own [audit](../../docs/design/audit.md).
- **Symptom:** With stage 1, unvetted identities complete a model with fewer tokens than training from scratch needs.
- **Cause:** `init` left `placement.unguarded_stages` unset, which means `[1]`.
- **Fix:** `init` writes `[]` unless `--config` sets the list. An unset value keeps its meaning, so stored runs, `local`
  and `audit` keep stage 1. `invite` refuses an open invitation for a run without unguarded stages; before, only the
  volunteer learned that the token was useless.
- **Cost:** Founders who want open volunteers must say so before `init`, because the setting cannot change.
- **Test:** `test_init_guards_every_stage` in `test_genesis_defaults.py`. Two cluster tests, the founder's guide and the
  walk-through now set `[1]`. No script of independent testing needed a change: those with open members set `[1]`
  already, or create their run with 0.1.0.
