# A gateway failed the requests that only its own replica refused

- **Found by:** independent testing of 967a107 (clients).
- **Symptom:** While long answers pinned two versions, every request at a restarted gateway got a 503 after 30 s, although three other replicas held its version.
  A gateway whose cache memory was full did the same.
- **Cause:** A gateway computed its lane of stage 0 itself in every attempt. Only the refusal of a remote replica moved a stream.
- **Fix:** A first chunk that the gateway's own replica refuses for its version or its load goes to the router.
- **Cost:** One copy of each first chunk's header.
- **Limit:** Routes [ignore how full a cache is](routes-ignore-cache-usage.md). Once all but one of a stage's replicas are full, a verified answer gets the 503 of an overload.
- **Test:** `serving::restarted_gateway_routes_a_version_that_it_lacks_to_other_replicas` and `serving::gateway_with_a_full_cache_routes_its_lane_to_another_replica`.
