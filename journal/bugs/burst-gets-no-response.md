# A gateway with little memory closed most connections of a burst without a response

- **Found by:** the project itself, as a limit of [the API's memory budget](gateway-exceeds-max-memory.md).
- **Cause:** A refused connection waited for its request in the HTTP server, whose buffers count. So only as many could wait as the budget lets the gateway accept. Any other got its
  503 only if its request had arrived before the accept.
- **Fix:** A small task answers a refused connection, with a buffer of 512 bytes. Such tasks also get the descriptors that the budget leaves unused, so the total does not depend on the memory.
- **Limit:** A burst beyond all descriptors, by default 4,352 connections, is still answered only as far as its requests have arrived.
- **Test:** `burst_whose_requests_follow_the_accept_gets_responses_with_little_memory`.
