# A revocation of release 0.5.0 was not repeated after an accepted loss

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** The survivors upgraded with `--accept-loss`. The lost nodes returned and listed their revocation, but the key stayed valid.
- **Cause:** A ledger of an earlier release has no signed revocations.
- **Fix:** If such a ledger descends from the restart's base, it has revoked exactly the base's keys that it lacks. A returning member stores those, and
  claims each as it does [for a replaced signer](replaced-signer-loses-revocation.md). More than `f` operators must do so.
- **Rejected, by reasoning:** Keeping the proposals during the replay. That misses those before the snapshot, and converted copies of one ledger would differ.
- **Test:** `revocation_of_an_earlier_release_is_repeated_from_the_missing_keys` in `crates/ledger`.
