# An answer timed out behind other gateways' answers

- **Found by:** a simulated load in which several gateways together exceeded `serving.cache_bytes`.
- **Symptom:** an answer ended with a free 503, although memory became free soon afterwards.
- **Cause:** each gateway lets its oldest answer grow beyond its share. If the replicas refused that growth, the wait counted toward the progress timeout.
- **Fix:** an answer that a replica refuses for a full cache waits for the other gateways' answers.
- **Test:** `oldest_answers_of_several_gateways_finish_although_they_outgrow_the_memory`.
