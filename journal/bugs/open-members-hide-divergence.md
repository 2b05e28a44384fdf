# Open members hid a containment limit

- **Found by:** independent testing of 61933e7 (operator's tools).
- **Symptom:** With one microbatch a step and six open members, the run stalled for a minute or more without a pause or
  a reason.
- **Cause:** Open reporters count for nothing, and only the sender was replaced, so the same open member refused every
  replacement.
- **Fix:** Once members without a vote are part of the refusals of two senders in a step, they lose their shares, and
  the planner does not return them before that step is saved. This covers open senders and second machines too. An open
  member can thereby confine a step to its stage's voting replicas.
- **Test:** `voting_replicas_repeat_the_work_in_which_open_members_refuse_or_are_refused` in
  `ledger/src/checkpoints/tests/divergence.rs`, and `containment_limit_pauses_a_run_whose_open_members_have_the_work` in
  `simulator/tests/scripted/checkpoints.rs`.
