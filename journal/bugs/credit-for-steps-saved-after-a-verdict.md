# A false accuser kept the credit of its unsaved steps

- **Found by:** repeated runs of the cluster suite, at a load of about 300 on 32 cores.
- **Symptom:** `verdicts::remove_exactly_the_faulty_nodes_and_cancel_their_credit` failed in one of six runs. The node that had disputed correct
  activations in step 1 was removed, but kept a share of 0.0023 for 64 tokens.
- **Cause:** A verdict cancels only the work that is already credited, and a step is credited when it is saved. A verdict for a false accusation
  aborts no step, so a step with the accuser's work could be saved after it.
- **Fix:** From protocol version 37, a save cancels the work that it credits to a member with a verdict. Token counts stay.
- **Cost:** Such a member loses its unsaved steps in addition to the work of 100 steps.
- **Not changed:** Served tokens are credited when their answer is settled, which can also follow a verdict. That case was not reproduced.
- **Test:** `cancel_the_work_of_a_step_that_is_saved_after_a_verdict`. The cluster test is unchanged.
