# An ended generation gave a joiner a stage

**Found by** reading the code while tracing simulator seed 2202624 (`--byzantine-member`) at 4e6d519.

**Symptom.** A recovery's first voter crashed before its ledger had spread, and the lost voters returned. They admitted a joiner, which got a
certificate and its stage. The next generation had no record of that, so the identity could have drawn a second stage.

**Cause.** Members that had promised to end the generation still answered pledges as witnesses.

**Fix.** A member with a recovery's lease or promise answers no pledge as a witness.

**Not covered.** A pledge that witnesses have answered before the survey, if no node that answers the survey has the admission's entry; and, from seven
voters on, a strict quorum that lacks the recovery's voters. The new voters would have to collect the witnesses' pledge records. That was not built or tested.

**Cost.** A certificate that needs witnesses waits while a survey runs.

**Test.** The scripted `recovery::previous_generation_gives_no_stage_to_a_joiner_once_a_recovery_has_finished`.
