# `propose start` could not start a run with an unguarded stage

**Found by** an independent tester of a volunteer collective.

**Symptom.** With 13 vetted members, three stages had 6, 0 and 7, and the run never started.

**Cause.** Vetted volunteers filled every guarded stage to its formation size first. Departed members kept their slots until all
were assigned, which a short run never reaches.

**Fix.** The formation slots of all stages fill evenly, because the founders may sign the start after the admissions. Only
volunteers beyond them prefer guarded stages. After `propose start`, departed members no longer count. The replay of an earlier
release's entries keeps the old rules.

**Cost.** A full formation has the same sizes as before. If a vetter's volunteers are limited to unguarded stages and arrive last,
others have taken some of those slots, and the guarded stages need as many further volunteers.

**Test.** The scripted `departure_rule::short_run_starts_despite_an_unguarded_stage_and_a_departed_volunteer`.
