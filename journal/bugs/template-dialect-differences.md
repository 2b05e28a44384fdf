# Template expressions differed from Jinja's

- **Found by:** independent testing of 61933e7 (connectors); tuples and `~` were known before.
- **Symptom:** `is sequence`, `trim`, `splitlines`, `islower`, `escape`, tuples and the operands of `~` and `format`
  rendered differently, without a message.
- **Cause:** MiniJinja 2 and its Python compatibility layer follow Rust's rules there.
- **Fix:** MiniJinja 3 has tuples and prints containers as Python does, and the other functions are replaced. A dataset
  of 0.3.0 whose template hit a difference that the new version removed still opens, but `prepare` and `local --corpus`
  no longer recognize it. `~` and `format` remained: they wrote floats without an exponent, and escaped only
  control characters in a list or dict. The engine has no hook for `~`, so its lexer now finds the operands, and each gets
  the `string` filter. `format` receives lists and dicts in a wrapper that prints them.
- **Cost:** The lexer is in MiniJinja's `unstable_machinery`, so an update of that crate may need changes here.
- **Test:** `test_expressions_render_as_in_transformers` and `test_concatenation_prints_exponents_and_escapes` in
  `test_chat_templates.py`.
