# A template that prints the date blocked repairs and resumptions

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** On the next day, `prepare` and `local` reported a different dataset.
- **Cause:** Every record read the clock.
- **Fix:** A preparation fixes one time, and stores it in `template-time.txt`, outside the manifest's digest. For a
  dataset of 0.3.0, the manifest's modification time stands in.
- **Test:** `test_template_with_date_is_repaired_on_another_day` in `test_prepare.py`.
