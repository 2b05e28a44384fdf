# A node left with the last copy of a dataset

- **Found by:** a search for twins of the departures that took a stage's last copies.
- **Symptom:** The only member of stage 0 with a whole copy of a dataset, or with its `--dataset-url`, exited with "Left the run"
  while its peers still read from it. Training then waited for data.
- **Cause:** A departure waited only for copies of the saved version and of checkpoints. Nobody knew who could supply a dataset.
- **Fix:** From protocol 35 each member of stage 0 records in the ledger which required datasets it can supply without its peers. A leaver
  stays a replica and waits while no other live member can, unless the run has finished.
- **Cost:** One command for each start of a member of stage 0. If no peer has the space for a copy, the leaver waits until a
  second signal, and `status` names the dataset.
- **Rejected:** Withholding the founders' removals too ([revocations wait](revocation-takes-last-dataset-source.md)). The founders can supply the corpus again, and a wait for a copy that fits no disk would
  keep them from removing that member.
- **Tests:** `holders::leaver_waits_for_another_copy_of_the_dataset` and
  `holders::last_source_of_a_dataset_leaves_once_a_peer_has_copied_it` in the simulator, and
  `large_datasets::only_source_of_a_dataset_does_not_leave` on real processes.
