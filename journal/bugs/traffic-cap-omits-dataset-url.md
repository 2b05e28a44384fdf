# `--max-monthly-traffic` omitted the downloads from `--dataset-url`

- **Found by:** a comparison of the manual with the code ([statements.md](../statements.md)).
- **Symptom:** The guide promised a cap on upload plus download, but a member of stage 0 could download a whole dataset uncounted.
- **Cause:** The count came only from the QUIC connections.
- **Fix:** It includes every response body from a store. HTTP, TLS and TCP headers are still omitted.
- **Not counted:** `--http`, because its dashboard needs no key, so any client could pause a gateway for a month. The guide and `--help` say so.
- **Test:** `large_datasets::monthly_traffic_includes_the_downloads_from_a_store`.
