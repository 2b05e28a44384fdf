# Template expressions differed from Jinja's

- **Found by:** independent testing of 61933e7 (connectors); tuples and `~` were known before.
- **Symptom:** `is sequence`, `trim`, `splitlines`, `islower`, `escape`, tuples and the operands of `~` and `format`
  rendered differently, without a message.
- **Cause:** MiniJinja 2 and its Python compatibility layer follow Rust's rules there.
- **Fix:** MiniJinja 3 has tuples and prints containers as Python does, and the other functions are replaced. A dataset
  of 0.3.0 whose template hit a difference that the new version removed still opens, but `prepare` and `local --corpus`
  no longer recognize it. Still open: `~` and `format` write a float below 1e-4 or from 1e16 without an exponent, and
  escape only control characters in a list or dict. The engine has no hook for them.
- **Test:** `test_expressions_render_as_in_transformers` and the expected failure
  `test_known_issue_concatenation_prints_exponents_and_escapes` in `test_chat_templates.py`.
