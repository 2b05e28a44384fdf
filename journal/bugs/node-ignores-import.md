# `node --import` was ignored without imported digests

- **Found by:** a lead from independent testing of 61933e7.
- **Symptom:** After `init` without the import's `config.toml`, the run started from random weights.
- **Cause:** The option is read only if the genesis names digests.
- **Fix:** The first start is refused with exit code 2. A node that has already started gets a warning, so that an
  unchanged service still returns.
- **Test:** `test_node_refuses_an_import_that_its_genesis_lacks` in `test_import_options.py`.
