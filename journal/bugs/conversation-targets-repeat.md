# Targets of conversations repeated within a pass

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** The start of a reply was trained twice in 7 of 60 passes.
- **Cause:** A sequence moves forward to a conversation's start, and so overlaps the next window.
- **Fix:** A sequence ignores the targets that its predecessor covers, which has the longer context for them. It
  therefore reads three sequence lengths instead of two. Stored runs must keep their batches, so this applies to the new
  manifest format 3, which 0.3.0 cannot read. `propose dataset` refuses it before protocol version 34, and
  `SHAPESHIFT_MAX_PROTOCOL_VERSION=33` makes `prepare` write format 2.
- **Test:** `no_target_repeats_within_a_pass` in `data/tests/conversations.rs`, and
  `test_run_of_an_earlier_protocol_version_takes_only_its_own_format` in `test_dataset_runs.py`.
