# Unwritable output changed or prevented exits (partly open)

- **Found by:** independent testing of 8dfceca (the operator's tools).
- **Symptom:** A removed node whose output was a closed pipe died of SIGABRT instead of exiting with 11. After Ctrl-S, `local` and a starting `relay` outlived two SIGTERMs.
- **Cause:** `eprintln!` panics if its write fails, and a node aborts on a panic. `local` and `relay` write on the thread that handles their signals.
- **Fix:** `main` and the `node` command ignore a failed write to standard error.
- **Fix for `relay`:** Its log and its first lines are written on other threads.
- **Open:** `local` still stops only once its output is writable again. Its progress display needs a thread of its own.
- **Cost:** None.
- **Test:** `keeps_its_exit_code_when_standard_error_is_unwritable`, and `relay_stops_while_its_standard_output_blocks`. No test covers `local`.
