# Witnesses confirmed an entry that their own reports had let a restart lose

- **Found by:** an independent review of the restart rule at f03709e, while checking whether a suspended process can
  confirm with stale replica sets. It was then reproduced on real processes.
- **Symptom:** In three stages of three, two voters committed a deposit. One was suspended, and the other restarted with
  an old disk, which the witnesses allowed. Stage 2 confirmed another deposit in the new history. The suspended voter then
  reached only stage 1, and printed `Committed` for the first. One old disk had produced two confirmed histories.
- **Cause:** A confirmation intersects every restart's witnesses, but that protected only entries confirmed *before* the
  survey. A report bound the witness to nothing, so it could fetch the lost entry later and call it durable. The
  simulator also compared losses only with earlier confirmations.
- **Fix:** After a report, a witness registers again. Until its ledger has that registration, which consensus orders after
  the restart, it counts for no later entry in confirmations and fork surveys. An unregistered process counts in no
  confirmation, so the limit needs no file. No message or ledger rule changes.
- **Wrong guess:** Stale sets. Holders must have the asker's exact state, and a quorum of that state's unretired sets
  intersects every restart from an earlier ledger, however late it answers.
- **Cost:** One registration per witness and survey. While there is no coordinator, restarted replicas do not help a running
  node confirm, so its `status` can show the notice.
- **Limit:** Witnesses of earlier releases still answer. Witnesses that store a lost entry and then restart count as its
  possible confirmers in a fork survey, so that fork needs the founders.
- **Test:** `witnesses_do_not_confirm_a_lost_entry_that_arrives_after_their_reports` and
  `witnesses_that_restart_after_their_reports_do_not_confirm_a_lost_entry` in `simulator/tests/scripted/restarts.rs`.
  Random seeds run `check_lost_confirmations`.
