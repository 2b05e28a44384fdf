# Whoever has held all stages can align them (open)

**Found by** the project's [audit](../../docs/audit.md).

**Symptom.** Stages from different epochs combine into a working model. A checkpoint needs no alignment at all.

**Why it stays.** A fold preserves a stage's function, so two copies of a stage determine the transforms between their epochs, and every replica sees two. That follows from
rotation itself. Only placement keeps a coalition from holding every stage.

**Test.** `copies::known_issue_stages_of_different_epochs_give_no_working_copy`.
