# A distant replacement waited without a reason

**Found by** the project itself, with a scripted joiner whose round trip is longer than a step.

**Symptom.** One of a stage's three replicas was down. Its replacement caught up, but got no work until the eviction, and `status` gave no reason.

**Cause.** Such a learner always trails the saved version by an update. It can be promoted only while the other running replicas are a majority of the stage that
includes it, and two of four are not.

**Fix.** `status` gives that reason. The wait stays, because the promotion would leave the saved version with less than a majority. The run trains meanwhile.

**Test.** `distant_replacement_says_why_it_waits_and_joins_at_the_eviction` in `simulator/tests/scripted/catching_up.rs`.
