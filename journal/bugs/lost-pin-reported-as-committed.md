# A pin that full disks and restarts had lost was reported as committed

- **Found by:** independent testing of cb327ef (operator's tools).
- **Symptom:** A stage had no space for a pinned checkpoint, training went on, and its replicas restarted. The pin then stayed
  incomplete and unlisted for good, and took one of the four slots. A repeated `propose checkpoint` timed out, or printed
  `Committed` as soon as any later pin was complete. A release of an incomplete pin also counted as its success.
- **Cause:** `awaits_checkpoint` looked at the last pinned checkpoint, whichever proposal had pinned it, and nothing
  noticed that no replica had the version any more.
- **Fix:** From protocol 35 the ledger records the proposals of each pending pin. A replica that has passed the version without
  keeping it says so, and once all replicas of a stage without a holder have, the ledger drops the checkpoint and cancels its
  proposals. `status` warns of a pending pin, and a replica writes pinned checkpoints before periodic ones.
- **Cost:** One more command and one ledger field. The version itself is still lost, but it was never reported as kept.
- **Rejected:** Stopping training until the pin is written, which lets one small disk stop the run. Inferring the loss from
  incarnations, which would drop a checkpoint that a restarted replica has on disk and has yet to report.
- **Tests:** `pin_that_restarts_have_lost_is_reported_as_cancelled`, `release_cancels_a_pending_pin` and
  `pin_stays_pending_until_the_last_replica_with_its_version_has_written_it`, in `simulator/tests/scripted/deletions.rs`.
