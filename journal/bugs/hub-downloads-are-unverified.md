# Downloads from the hub were neither verified nor from one commit

- **Symptom:** An error page for status 429 became the chat template and stayed in the cache. After a commit that changed only
  the weights, `import` used the old ones. A stalled download never ended.
- **Cause:** hf-hub 1.0.0 checks no status of a GET and has no timeout. After a 304 it returns the cached commit's directory.
- **Fix:** One HEAD request fixes the commit. A blob's name is the hub's Git object ID or SHA-256 hash, so every use of a file
  hashes it, which also covers its size. A request without progress is cancelled. Only 404 means that a file is absent;
  403 did too, which would omit a template silently.
- **Rejected:** An HTTP client of our own could name a failed GET's status and obey its `Retry-After`, but would have to repeat
  the library's tokens, locks and Xet transfers.
- **Not tested:** Xet transfers.
- **Tests:** `tests/python/test_hub.py`.
