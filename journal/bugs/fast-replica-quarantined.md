# The fastest honest replica was quarantined for withholding

**Found by** independent testing of 61933e7 (training). With replicas of different speeds and no fault, the fastest one of
stage 0 was quarantined after about 40 steps.

**Cause.** It starts a step as soon as its own update is done. Its evidence reached a checker that was still applying that
update, and so had no record of the step. The checker dropped the evidence, and the challenger charged the timeout to the
producer. Every retry failed in the same way. A voter that was behind dropped a dispute likewise, which delayed verdicts.

**Fix.** A node holds evidence, at most 8 items a sender, until it has the step's weights or the challenge's deadline has
passed. An answer of "not ready" was rejected, because the fastest replica would then never be checked.

**Test.** `approve_a_replica_that_starts_each_step_before_its_checkers` in `simulator/tests/scripted/withholding.rs`.
