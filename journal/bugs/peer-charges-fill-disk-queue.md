# Copies of charges filled the disk queue

- **Found by:** an independent tester of limits.
- **Symptom:** With syncs of 200 ms and 27 answers a second, saves stopped for up to 300 s.
- **Cause:** `PeerCharges::handle_tick` replaced its log in every tick in which a copy became overdue, although the previous write
  was pending.
- **Fix:** `store_record` keeps one write of each log in the queue, and the newest record behind it. A log counts as pending until
  that record is on disk, so no acknowledgement covers an older value.
- **Test:** `successive_delayed_charges_do_not_delay_a_save`, which drops the gateway's repetitions because they would replace the
  copies before these are overdue. `record_writes_are_bounded_and_only_the_newest_record_is_acknowledged` mixes records, appends,
  deletions and failures.
