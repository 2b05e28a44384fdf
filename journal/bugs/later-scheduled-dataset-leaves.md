# A node left with the last copy of a later scheduled dataset, or of a checkpoint's

- **Found by:** independent testing of 33e58c5 (the operator's tools).
- **Symptom:** With two changes of datasets scheduled, the only holder of the second exited with 0, and training stopped at its
  first step. After stage 0 had been replaced, a rollback to a pin from before a change found no data.
- **Cause:** The ledger and the nodes each considered only the present and the next mixture.
- **Fix:** Both use `Ledger::list_usable_datasets`: the datasets of all steps after the oldest retained checkpoint. Nodes open them in the
  order of their use, so that the present ones get the disk space first, and keep one tokenizer for all.
- **Cost:** Members of stage 0 copy these datasets earlier, and hold their manifests in memory. The last source of an earlier dataset
  waits until a peer has copied it or its checkpoints are gone.
- **Test:** `scheduled_changes::nodes_open_the_datasets_of_every_scheduled_mixture_and_of_checkpoints`.
