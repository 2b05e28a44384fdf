# Returning to an earlier dataset kept the other dataset's chat template

**Found by** an independent tester of imports.

**Symptom.** After a switch from template A to B and back, the API still prompted with B.

**Cause.** `propose dataset` omitted the setting if it equaled that of the genesis file, which lacks later and scheduled changes.

**Fix.** A mixture with conversations always sets `serving.chat_template`.

**Cost.** Each such proposal carries its template.

**Test.** `test_run_switches_to_other_conversations_and_back` in `tests/python/test_conversation_datasets.py`.
