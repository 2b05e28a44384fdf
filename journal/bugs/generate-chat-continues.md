# `generate --chat` continued past the reply

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** Without a chat template it invented further turns.
- **Cause:** Only the API applied the stop string.
- **Fix:** The node applies it too, and ends the request there. The reply keeps its first space, as in the API.
- **Test:** `test_generate_ends_a_chat_reply_where_the_api_does` in `test_dataset_runs.py`.
