# Crashes in quick succession stopped the ledger

**Found by** the project itself.

**Symptom.** With a validator killed every 6 s, 11 of 17 ran against a quorum of 12.

**Cause.** A crashed validator stayed in the committee for the whole eviction timeout of 60 s.

**Fix.** Absent validators are [evicted early](../departure-rule.md#early-evictions) once they have used half of the margin. That
includes those with a failed disk.

**Cost.** Several validators that are absent together for 15 s return as learners. More than a third within 15 s still stops
admission.

**Test.** The scripted `evictions::validators_that_crash_in_quick_succession_stop_neither_the_ledger_nor_admission`.
