# A recovery ratifies a committee of which a third is absent

- **Found by:** the simulation with overlapped steps, in one seed of 150.
- **Symptom:** After a recovery with one voter, its three joiners waited for a ratification until the deadline, and stage 0 never had a quorum.
- **Cause:** Stage 1 kept two dead replicas of five. The voter ratified that committee of six, whose four running validators are not more than two thirds.
  The eviction of the dead ones could then not be ratified.
- **Open.** No fix was tried, and no test has this case yet. A recovery could drop the absent replicas of the stages that validate.
