# A modified replica could slow the run again and again

**Found by** the project itself ([withheld-work.md](../withheld-work.md), [replaced-versions.md](../replaced-versions.md)).

**Symptom.** A withholder stalled the run for 30 s again after each quarantine. A forged version checksum made every step run twice.

**Cause.** A known withholder got the whole stall timeout, and a new coordinator forgot its incidents. Checksums are summed along the pipeline, so a wrong total named nobody.

**Fix.** A returning withholder is [on probation](../withheld-work.md#repetitions). The coordinator [traces](../replaced-versions.md#forged-checksums) the second
conflict of checksums that no change of a plan explains, and quarantines the forger.

**Cost.** A replica that waits for 2 to 10 s adds the awaited result to its heartbeats. An honest replica on probation loses its work for a delay of a few seconds.

**Limits.** Each return still delays one step by about 3 s and one and a half steps, or costs two aborts. A replica that works correctly throughout its probation can cause
one more full stall. A forger that lies about a link can get the other end quarantined first. A false checksum in an offered update is not traced.

**Failed attempts.**

| Change | Result |
| --- | --- |
| Quarantine a withholder for a day at its first incident | It stalls the run only once in 600 s. But an honest volunteer whose router [drops large datagrams](stalled-step-without-reason.md) gets the same quarantine, and would lose a day's work for one fault |
| Ignore conflicting checksums unless a plan was revised in the attempt | A forger causes 1 abort in 20 steps instead of 19. But a replica that diverges without a repair, here by a wrong sum, then gets its tensors into a saved step. `repeat_the_step_after_a_divergence_without_a_repair` now pins that abort |

**Tests.** `withholding::withholder_stalls_the_run_only_once` and `replaced_versions::forger_of_checksums_loses_its_work`, which were expected failures.
`steps_stop_running_twice_whatever_a_forger_changes_and_states` combines four forgeries with four answers.
