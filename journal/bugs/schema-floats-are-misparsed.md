# A strict schema gave a neighboring float, or an impossible date

- **Found by:** An independent tester of clients.
- **Symptom:** `94.95886283158103` in an `enum` was answered as `94.95886283158104`. `format: time` allowed second 60 in
  any minute, and `date` February 29 in any year.
- **Cause:** serde_json parses 17 digits inexactly, once in the gateway and again in llguidance. llguidance's formats
  are approximate patterns.
- **Fix:** Schemas are parsed with exact rounding and reach llguidance as values. The three formats have patterns of
  their own.
- **Cost:** A request with such a float has another digest, so its retry across the upgrade gets a 409.
- **Test:** `exclude_what_a_schema_excludes` in `crates/data/tests/grammars.rs`, and the random schemas in
  `tests/python/test_schemas.py`.
