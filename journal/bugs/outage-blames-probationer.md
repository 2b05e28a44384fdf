# The outage of a whole stage quarantined a replica on probation

- **Found by:** a developer, from a tester's lead. It was shown only in the simulator. The [probation](repeated-stalls-by-modified-replica.md) introduced it. No release has it.
- **Symptom:** In the simulator, a healthy replica on probation was quarantined for withholding when the next stage was cut off for 6 s.
- **Cause:** The coordinator read each stage's last report, however old. One that named a result in flight counted as a lasting complaint.
- **Fix:** Probations are checked only while every stage has a recent report.
- **Cost:** While a stage's reports are late, only the stall timeout finds a withholding replica.
- **Test:** `withholding::replica_on_probation_keeps_its_work_while_a_whole_stage_is_suspended`.
