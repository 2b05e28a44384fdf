# A joiner without any dataset refused requests while training data was missing

- **Found by:** a recorded limit of 4d0488d, reproduced on real processes.
- **Symptom:** After a change to a dataset that nobody had, a new member of stage 0 answered no request.
- **Cause:** Its peers served only the datasets that the ledger still needed, so it could not fetch a tokenizer.
- **Fix:** While the present dataset fails to open, members of stage 0 exchange the manifest and the tokenizer of the genesis's dataset and of
  the saved step's. They copy no shard of these.
- **Failed attempt:** Keeping only the saved step's dataset open. A change without `--from-step` replaces it in the ledger too.
- **Limit:** If no member has either manifest, the ledger has no digest that could verify a tokenizer, so the joiner refuses requests until
  the dataset arrives. The other gateways answer. This [stays open](joiner-without-any-manifest.md).
- **Test:** `scheduled_changes::gateway_without_any_dataset_serves_while_training_data_is_missing`.
