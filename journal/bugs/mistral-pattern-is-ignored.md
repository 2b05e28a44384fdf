# A Mistral tokenizer's `fix_mistral_regex` was ignored

**Found by** an independent tester of imports.

**Symptom.** Texts got other tokens than from `transformers`: 1,256 of 35,565 documents with the Tekken vocabulary.

**Cause.** The setting was neither applied nor refused.

**Fix.** It is applied under the conditions of `transformers` for a local directory. Earlier datasets keep their tokenizer.

**Test.** `test_fix_mistral_regex_gives_the_tokens_of_transformers` in `tests/python/test_conversation_datasets.py`.
