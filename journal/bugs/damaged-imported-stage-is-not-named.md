# A damaged imported stage blocked the start, and `status` named no file

**Found by** an independent tester of clients and connectors.

**Symptom.** With a truncated `stage-1.safetensors`, each member downloaded it 31 times in 40 s, and no node had a wait reason.

**Cause.** The download loop only logged the error, and the importer discarded its read errors.

**Fix.** Both set a wait reason that names the file. The delay between downloads doubles up to 16 s.

**Test.** `test_damaged_imported_stage_is_named_until_it_is_repaired` in `tests/python/test_model_files.py`.
