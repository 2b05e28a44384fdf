# After a coordinator's crash under paid load, no node of a 0.5.0 run started with the new release

- **Found by:** an independent tester of recoveries and upgrades.
- **Symptom:** Five or six of six nodes exited with "a charge has no reservation". `usage` and `statement` failed too.
- **Cause:** A false alarm. When the ledger stalls, a peer submits its copy of a charge, and the gateway's own update repeats it without effect. The check of the
  replay was written for releases up to 0.4.0, and took every charge without a reservation for a dropped one.
- **Fix:** The replay of 0.5.0 fails only for a charge whose reservation it has refused itself. That now includes a peer's copy. Remembering the replayed copies
  would not suffice, because one can precede the snapshot.
- **Test:** `replay_of_version_38_fails_only_for_a_charge_whose_reservation_it_has_refused` in `crates/migration`.
