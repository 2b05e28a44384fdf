# A second machine exited with 0 although it had the last copy

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** The three voting machines of a stage were dead. A second machine got SIGTERM and printed "Left the run".

**Cause:** Only replicas with a vote checked the holders before they exited.

**Fix:** Every vetted member that may hold the saved version checks, also a learner or an evicted leaver. Such a node
now exits with 1 after 30 s if no coordinator is reachable.

**Test:** `holders::secondary_machine_keeps_last_copy_until_handover`,
`holders::returning_learner_is_source_and_last_copy_for_empty_and_old_disks`.
