# A modified replica can slow the run again and again (open)

**Found by** the project itself ([withheld-work.md](../withheld-work.md), [replaced-versions.md](../replaced-versions.md)).

**Symptom.** A withholder stalls the run again after each quarantine. A forged version checksum makes steps run twice, and nothing names the forger.

**Why it stays.** Silence cannot be told from a broken link, so a permanent exclusion would also remove honest replicas; the founders can remove the quarantined member.
Checksums are summed along the pipeline, so a wrong total names nobody, and ignoring it would save steps that used a replaced version.

**Tests.** `known_issues::known_issue_withholder_stalls_the_run_only_once`, `replaced_versions::known_issue_forger_of_checksums_loses_its_work`.
