# A recovery continued the unconfirmed side of a fork

- **Found by:** simulator seed 36236 of 61933e7, and independent testing of a cluster of 0.2.0 and 0.3.0.
- **Symptom:** Three of five witnesses had confirmed one history, and one got an old disk. A recovery that named first a
  voter of the other history discarded the confirmed entries. With witnesses of 0.2.0 it needed no second old disk.
- **Cause:** Only a history that was known to be confirmed refused the recovery. A recovery could also finish before the
  fork was examined, and a notice of 0.2.0 skipped the examination.
- **Fix:** A recovery waits for the verdict on every conflict that a vetted member reports, and is refused if only the
  other history may be confirmed. In a run that admits 0.2.0, silent replicas count as holders of the other history.
- **Test:** `recovery_is_refused_if_only_the_other_history_may_be_confirmed` and
  `recovery_is_refused_if_witnesses_of_an_earlier_release_may_have_confirmed_the_other_history` in
  `simulator/tests/scripted/forks.rs`.
