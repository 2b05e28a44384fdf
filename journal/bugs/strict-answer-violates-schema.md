# Complete answers violated strict schemas

- **Found by:** Independent testers of serving and of imports, in 0.5.0. The last two cases were known issues.
- **Symptom:** With `finish_reason` `stop`: `[^\\"]` matched `\` and `"`; a repeated key counted twice for
  `minProperties`; a WordPiece model answered `" y e s "` for `"yes"`; a bound from 2⁵³ on was rounded outward; a `stop`
  string left half of the JSON.
- **Cause:** Nothing checked the grammar's result. llguidance adds both escapes to any class with all control
  characters, and counts pairs rather than keys. The grammar saw other bytes than the decoder writes.
- **Fix:** Each case is repaired or refused before generation, and a cut gives `length`. Patterns get the classes of
  ECMA-262, so `.` no longer matches a carriage return. For unknown cases, the `boon` validator checks the text that the
  customer gets, and a violation is a free 400. It skips `multipleOf`, which it computes in f64, and `format`.
- **Cost:** `strict` refuses a `minProperties` that needs two unnamed keys. A class that excludes `"` or `\` cannot
  produce U+0000. WordPiece tokenizers support no grammar.
- **Test:** The random schemas, which Python's `jsonschema` checks, and the tests of the validator, of `stop` and of
  WordPiece in `tests/python/test_schemas.py`.
