# Unwritable output changed or prevented exits (partly open)

- **Found by:** independent testing of 8dfceca (the operator's tools).
- **Symptom:** A removed node whose output was a closed pipe died of SIGABRT instead of exiting with 11. After Ctrl-S, `local` and a starting `relay` outlived two SIGTERMs.
- **Cause:** `eprintln!` panics if its write fails, and a node aborts on a panic. `local` and `relay` write on the thread that handles their signals.
- **Fix:** `main` and the `node` command ignore a failed write to standard error.
- **Open:** `local` and `relay` still stop only once their output is writable again. No fix was attempted: their progress display and log need threads of their own.
- **Cost:** None.
- **Test:** `keeps_its_exit_code_when_standard_error_is_unwritable`, and `known_issue_relay_stops_while_its_standard_output_blocks`. No test covers `local`.
