# A record whose write had failed counted as stored

- **Found by:** independent testing of 62b3678 (charges), as a lead.
- **Symptom:** A cut-off gateway could not write `charges.log` for 2 s, and crashed 2 s after its disk had recovered. It charged 0 of 2,560 units.
- **Cause:** No caller of `Environment::store_record` read the result. The fork record, the witnessed term, the certificate and the
  invitation had the same defect.
- **Fix:** `store_record` repeats a failed write every 500 ms, until it succeeds or another request changes that log.
- **What remains:** A gateway whose disk stays full until its crash has nowhere to keep a charge that it cannot commit. Without a crash,
  the charge commits from memory.
- **Cost:** A record stays in memory until it is written.
- **Test:** `serving::settlements::store_charges_once_a_full_disk_has_space`.
