# A relay with an unwritable log stopped listening

- **Found by:** independent testing of 5ead834 (operator's tools). 0.3.0 has it too.
- **Symptom:** With standard error on a closed pipe or a full disk, the relay refused connections after its first log message, but kept running.
- **Cause:** `tracing_subscriber` reports a failed write with `eprintln!`, which panicked in the server's task.
- **Fix:** Both subscribers that write to standard error ignore failed writes, as the one for a node's log file does.
- **Test:** `relay_serves_while_its_log_is_unwritable`.
