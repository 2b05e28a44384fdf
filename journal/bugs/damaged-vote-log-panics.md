# A damaged vote log made a validator panic at its start

- **Found by:** the simulation of invalid input, seeds 10 and 86.
- **Symptom:** "the input's height and validator are verified: ValidatorNotFound".
- **Cause:** By reading, `Engine::start` passed stored votes to the driver without checking their validator indices.
- **Fix:** It skips a stored set of votes that names a validator outside the committee. Such a log counts as an old one.
- **Test:** `survive_invalid_messages_and_records`. Other commits changed the seeds' timing before it passed, so it does not isolate the fix.
