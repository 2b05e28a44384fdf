# A proposal raised the context above an imported model's limit

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** `propose configure model.sequence_length=1024` was committed for a model with 128 positions.
- **Cause:** Only the import knew `max_position_embeddings`.
- **Fix:** The genesis records it in `imported_model`, and every configuration is validated against it. A genesis of an
  earlier protocol version has no such field, so `propose configure` reads the limit from the `config.json` that the import
  copied, or from `--import`, and otherwise refuses to exceed the original length. The ledger cannot check that limit, so a
  proposal that an older release creates is not bound by it.
- **Test:** `test_proposal_cannot_exceed_the_context_limit`, `test_earlier_run_refuses_a_context_above_the_limit` and
  `test_genesis_of_an_earlier_protocol_version_has_no_new_setting` in `test_import_options.py`.
