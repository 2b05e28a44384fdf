# Answers of a lost version held a full gateway's cache memory

- **Found by:** an independent tester of the clients.
- **Symptom:** After two replicas of a stage had restarted, no waiting request started for 30 s, and some got a 503.
- **Cause:** The answers whose version was lost kept their part of the memory until their own timeouts.
- **Fix:** Such an answer gives up its part between two attempts, and its timeout runs while it waits for another. It still continues if a holder returns.
- **Cost:** At a full gateway, it can time out although a holder has returned.
- **Test:** `answers_of_a_lost_version_leave_their_cache_memory_to_new_requests`.
