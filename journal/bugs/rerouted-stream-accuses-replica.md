# A rerouted stream made honest replicas suspects

- **Found by:** an independent tester of limits.
- **Symptom:** Under congestion, requests failed because an honest replica had "computed malformed or non-finite values".
- **Cause:** A replica whose receipts were late had already forwarded the first chunks. The gateway checked its successor's
  attestations against the first route.
- **Fix:** After the notice of a reroute, a mismatch restarts the stream without a penalty. A replica that sends a false notice
  escapes that penalty, as it already could by dropping chunks. Wrong values with valid attestations are still contradicted.
- **Test:** `rerouted_stream_makes_no_honest_replica_a_suspect`.
