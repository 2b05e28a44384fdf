# `status` denied that a restored node held its step

**Found by** an independent tester of operator procedures.

**Symptom.** A stage of three lost its disks, and was rolled back to the backup of a member that had left. The run stayed stopped,
and `status` said that no reachable replica held the step.

**Cause.** That member returns as a learner, and needs a second vetted member to form a replica set. The lost stage was a third of
the validators, so no newcomer is admitted before a recovery.

**Fix.** `status` names the holder and both further steps. The recovery is still required, so the tester's script, which signs
none, still fails. A copy that follows the manual passes. Counting a founders' removal as the signature of the removed validator
was rejected: both sides of a fork could count it, which lowers the two thirds.

**Cost.** None.

**Test.** The scripted `departure_rule::third_of_the_validators_is_restored_from_the_backup_of_a_departed_member`.
