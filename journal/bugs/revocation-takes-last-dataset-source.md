# `revoke-machine` took the last source of a dataset

- **Found by:** independent testing of 33e58c5 (the operator's tools), by reading the code.
- **Symptom:** An operator who replaced a machine could revoke the only source of a dataset, and training then waited for data.
- **Cause:** A revocation waited only for copies of the saved version and of checkpoints.
- **Fix:** It also waits for another source of each required dataset, and `status` names the dataset.
- **Cost:** If no peer has the space for a copy, it waits until a peer gets `--dataset` or `--dataset-url`, or the machine has been silent for
  the eviction timeout. The founders' `propose remove` does not wait, and so covers a stolen machine.
- **Tests:** `holders::revocation_of_the_last_source_of_a_dataset_waits_for_another_copy` and
  `holders::founders_can_remove_the_last_source_of_a_dataset`.
