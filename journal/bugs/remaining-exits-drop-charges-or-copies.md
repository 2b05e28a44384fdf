# Three exits drop charges or a last copy (open)

**Found by:** independent testing of 17a57dc, departures. None has a test yet.

| Symptom | Cause |
| --- | --- |
| After a second signal and a restart, up to 15 of 16 delivered choices were free | `run_node` exits without storing the pending charges |
| A first voter with only checkpoint files and no ledger exits with 0 | `describe_handover_wait` ignores archives |
| Starting a copy of a running gateway left 14 to 24 answers free | By reading, the ledger refuses the old process's settlements |
