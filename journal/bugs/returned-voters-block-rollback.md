# Returned voters ignore a recovery whose rollback waits for them (open)

**Found by** independent testing of 8dfceca (recovery). f175d61 has it too.

**Symptom.** One voter recovers while the other two save further steps and stop. Stage 1's only holder then loses its disk, and the founders recover from a
checkpoint and propose a rollback. The two voters return but ignore that generation, so the rollback stays pending. New vetted volunteers, or a third
recovery that names all voters, resume the run.

**Cause.** A node with later entries defers a recovery until every stage has a holder of its saved version. Only the rollback can give stage 1 one, and it
waits for a second replica of stage 0.

**Why it stays.** Two changes were examined against the code, and neither was built.

| Change | Obstacle |
| --- | --- |
| Follow any confirmed recovery with a pending rollback | The target's holders may be lost too. A healthy run would then give up its only complete model, which is worse than this wait |
| Follow once each stage attests the rollback's target | Probably sound, but `HolderReply` attests only the saved version or a later one, and only live replicas are asked. No time was left to build it and test it independently |

**Test.** The scripted `deferred_recovery::known_issue_returned_voters_complete_the_rollback_after_a_recovery_from_a_checkpoint`.
