# A restarted gateway without the first dataset refused requests while training data was missing

- **Found by:** independent testing of 33e58c5 (the operator's tools).
- **Symptom:** Stage 0 had been replaced after a change of datasets, and the present dataset was missing. After a restart, every gateway
  answered 503.
- **Cause:** A gateway takes its tokenizer from a dataset, and fell back only to the genesis's, which later joiners never fetched.
- **Fix:** Once the present dataset has failed to open, it takes any other that is open or that it has stored.
- **Cost:** None while the present dataset opens.
- **Remainder:** [A joiner without any dataset](joiner-without-tokenizer.md).
- **Test:** `scheduled_changes::restarted_gateway_without_the_first_dataset_serves_while_training_data_is_missing`.
