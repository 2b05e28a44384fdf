# Whoever has held all stages can align them (open)

**Found by** the project's [audit](../../docs/design/audit.md).

**Symptom.** Stages from different epochs combine into a working model. A checkpoint needs no alignment at all.

**Why it stays.** A fold preserves a stage's function, so two copies of a stage determine the transforms between their epochs. A replica that stays has
every epoch since it joined, so the earlier of two neighbors can always move to the later one's epoch. If it has left, the coalition needs no second copy: it
fits the transform to the activations that both have seen at their boundary for the same prompts, as the audit's control of known prompts does. Both follow from
rotation itself. Only placement keeps a coalition from holding every stage.

**Correction.** An earlier version argued that every replica sees two epochs. That alone links only those two, not the epochs of neighbors that were never present together.

**Test.** `copies::known_issue_stages_of_different_epochs_give_no_working_copy`.

**Independent check.** Another model ran the test and found the argument sound for linear transforms that preserve the function. A secret seed does not help,
because both alignments need none. Deleting old versions or rotating checkpoints does not either, because a holder can keep a copy. The test fails at its
comparison of losses. It covers neighbors with a common epoch; only the audit's controls cover known prompts.
