# Every chat without `max_tokens` got a 400 if a sequence exceeded `serving.cache_bytes`

- **Found by:** an independent tester of the clients.
- **Symptom:** `/v1/models` reported a context of 2,048 tokens, of which the cache held 1,536. The default `max_tokens` of a chat fills the context, so it was refused.
- **Cause:** Only a published model's context was limited by the cache.
- **Fix:** Every model's is, also for `generate` and the dashboard.
- **Cost:** None.
- **Test:** `context_of_the_default_model_fits_the_cache`.
