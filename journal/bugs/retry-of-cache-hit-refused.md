# The retry of a prefix-cache hit got a 429 at another gateway

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** During training, a retry that overlapped such an attempt waited for its end and was refused, although
  every replica held its version.
- **Cause:** A hit runs under a pin for prefix caches, and a retry looked only among the pins for answers.
- **Fix:** A retry also finds the cache pins, and takes one itself. A pin for answers would have counted toward their
  limit of two, and kept new requests from the served version.
- **Cost:** The ledger's rule changes. Entries of earlier releases are replayed under the old one.
- **Test:** `answer_a_retry_at_another_gateway_from_the_version_of_a_hit_in_progress` in
  `crates/simulator/tests/scripted/serving/prefix_caches.rs`.
