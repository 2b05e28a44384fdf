# `import` silently omitted a LoRA adapter

**Found by** an independent tester of imports.

**Symptom.** A directory with `adapter_config.json` beside the weights was imported as the base model, whose log-probabilities differed by
up to 2.5 from those of `transformers`.

**Cause.** Nothing looked for that file, in a directory or on the hub. `transformers_weights` in `config.json`, which selects another weight
file, was ignored too.

**Fix.** Both are refused, before any weights are downloaded. The error says how to merge the adapter.

**Cost.** One more request for each import by name.

**Test.** `refuse_adapter_beside_the_weights` and `refuse_unsupported_variants` in `crates/import/tests/import.rs`, and
`test_adapter_is_refused` in `tests/python/test_hub.py`.
