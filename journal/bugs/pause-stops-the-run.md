# A pause took a stage's last holders

**Found by** the project itself.

**Symptom.** `pause`, `--schedule` and the monthly cap stopped a node after 30 s, even if that stopped the run.

**Cause.** The process applied its timeout for Ctrl-C to pauses.

**Fix.** A pause follows the [departure rule](../departure-rule.md), and the node keeps working until it can hand over.

**Cost.** A needed node works outside its schedule, and `pause` exits with 1. A cap that is wholly spent still pauses it, and can
stop the run. That stays: a replica cannot vote without receiving updates, so waiting for a successor would exceed the volunteer's cap without any bound.

**Test.** The scripted `departure_rule::replicas_that_pause_together_keep_their_stage_working_until_each_has_a_successor`.
The spent cap has the expected failure `known_issue_pause_waits_for_the_handover_after_the_cap_is_spent`.
