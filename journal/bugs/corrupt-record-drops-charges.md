# One corrupt byte dropped all stored charges

- **Found by:** independent testing of 62b3678 (charges).
- **Symptom:** A gateway crashed during a partition, and one byte of `charges.log` was changed. It returned and charged 0 of 2,560 units.
- **Cause:** The file has one record, and no peer holds an uncommitted charge.
- **Fix:** A charge that is still uncommitted one write interval later is also written to `charges-copy.log`. The next process proposes
  the union of both files.
- **Rejected:** One record for each charge, because reading stops at the first bad checksum. Always writing both files, because it
  doubles the syncs of a gateway whose charges commit at once.
- **Cost:** Up to four more file replacements a second while commits take longer than 250 ms. For its first 250 ms on disk, a charge has one copy.
- **Test:** `serving::settlements::charge_after_restart_although_one_stored_record_is_corrupt`.
