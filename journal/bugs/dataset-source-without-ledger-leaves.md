# The only source of a dataset left with an empty `state/`

- **Found by:** independent testing of 17a57dc (departures), by reading the code.
- **Symptom:** A voter with the only `--dataset` lost its `state/`, and was stopped before it had rejoined. It exited with 0.
- **Cause:** Without a ledger, only a stored stage or checkpoint delayed a departure.
- **Fix:** Shards delay it too, if the contacts file shows that the node has been in the run. It then leaves by the usual rules.
- **Cost:** Such a node exits with 1 after 30 s if it cannot reach the run. A node that has never joined still leaves at once.
- **Test:** `large_datasets::only_source_with_an_empty_state_directory_does_not_leave_before_it_has_rejoined`.
