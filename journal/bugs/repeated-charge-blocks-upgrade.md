# After a coordinator's crash under paid load, no node of a 0.5.0 run started with the new release

- **Found by:** an independent tester of recoveries and upgrades.
- **Symptom:** Five or six of six nodes exited with "a charge has no reservation". `usage` and `statement` failed too.
- **Cause:** A false alarm. When the ledger stalls, a peer submits its copy of a charge, and the gateway's own update repeats it without effect. The check of the
  replay was written for releases up to 0.4.0, and took every charge without a reservation for a dropped one.
- **First fix:** The replay failed only for a charge whose reservation it had refused itself. Another independent tester then found the same error without any
  fault: a gateway repeats a refused reservation under the same request ID, for an account with a low balance or a newly published name.
- **Fix:** The replay of 0.5.0 keeps that release's rules, so a command without effect had none in the release either. The checks of charges, lease numbers and
  later saves of an entry no longer apply to it. Only a refused leading save still fails, because its coordinator has built it on the preceding state.
- **Cost:** A new rule for charges that lacks its `awaits_upgrade()` condition is no longer detected at the node's start.
- **Test:** `replay_of_version_38_accepts_a_charge_whose_reservation_is_settled_or_refused` in `crates/migration`.
