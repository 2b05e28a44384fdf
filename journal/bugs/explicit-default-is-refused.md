# A configuration that stated a default was refused

- **Found by:** A test that passes the manual's sample configuration to `estimate`.
- **Symptom:** `qk_norm = false`, `token_shift_count = 0` and similar lines gave `invalid type: null`, without a parameter's name.
- **Cause:** Deriving the defaults restores explicit settings from the serialized configuration. That omits some parameters
  at their default value, and the omission was copied as `null`.
- **Fix:** An omitted parameter is copied as omitted.
- **Test:** `explicit_default_values_equal_omitted_ones` in `crates/cli/src/run_config/mod.rs`, and
  `test_configuration_reference_lists_every_setting` in `tests/python/test_manual.py`.
