# Copies of charges fill the disk queue (open)

- **Found by:** an independent tester of limits.
- **Symptom:** With syncs of 200 ms and 27 answers a second, saves stopped for up to 300 s.
- **Cause:** `PeerCharges::handle_tick` replaces its log in every tick in which a copy becomes overdue, although the previous
  write is pending.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_successive_delayed_charges_do_not_delay_a_save`. The next save takes 24 s of
  simulated time, and 7 s if all charges arrive together. A first version showed only 9 s, apparently because the gateway's
  repetitions replace the copies before they are overdue, so the test drops those.
