# A modified replica can slow the run again and again (open)

**Found by** the project itself ([withheld-work.md](../withheld-work.md), [replaced-versions.md](../replaced-versions.md)).

**Symptom.** A withholder stalls the run again after each quarantine. A forged version checksum makes steps run twice, and nothing names the forger.

**Why it stays.** Silence cannot be told from a broken link, so a permanent exclusion would also remove honest replicas; the founders can remove the quarantined member.
Checksums are summed along the pipeline, so a wrong total names nobody, and ignoring it would save steps that used a replaced version.

**Failed attempts.**

| Change | Result |
| --- | --- |
| Quarantine a withholder for a day at its first incident | It stalls the run only once in 600 s. But an honest volunteer whose router [drops large datagrams](stalled-step-without-reason.md) gets the same quarantine, and would lose a day's work for one fault |
| Ignore conflicting checksums unless a plan was revised in the attempt | A forger causes 1 abort in 20 steps instead of 19. But a replica that diverges without a repair, here by a wrong sum, then gets its tensors into a saved step. `repeat_the_step_after_a_divergence_without_a_repair` now pins that abort |

**Tests.** `known_issues::known_issue_withholder_stalls_the_run_only_once`, `replaced_versions::known_issue_forger_of_checksums_loses_its_work`.
