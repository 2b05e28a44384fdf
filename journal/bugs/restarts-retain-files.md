# Each restart in an unconfirmed run retains more files

- **Found by:** independent testing of the rule that deletions wait for a confirmation, which introduced it.
- **Symptom:** While a run trains without confirmations, each restart of a replica keeps further segments, checkpoints and
  bases on its disk, until confirmations return.
- **Cause:** `LedgerConfirmer` sets `replaced_set_position` to the saved position at which its process first sees the
  unretired replica set, which after a restart is the present one.
- **Fix:** From protocol 35 the ledger records the saved position with each new set. A replica retains the files up to the
  last such position, or up to the one that its process has observed if that is earlier.
- **Test:** `restarts_in_an_unconfirmed_run_retain_no_further_segments`, in `simulator/tests/scripted/deletions.rs`.
