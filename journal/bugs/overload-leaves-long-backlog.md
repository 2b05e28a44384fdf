# Overload left a backlog of minutes

- **Found by:** the project, by reading.
- **Symptom:** One account can have about 2,300 requests at a gateway. After an overload, all of them were still to be answered,
  before any new one.
- **Cause:** The limits count requests, whatever the pipeline's rate.
- **Fix:** An account whose backlog has lasted 90 s gets a 429 beyond the requests that start within 10 s
  ([details](../overload.md)).
- **Test:** `persistent_overload_is_refused_and_leaves_a_short_backlog`.
