# A slow reader got a complete answer free after its generation had failed

- **Found by:** independent testing of 967a107 (clients), by reading.
- **Symptom:** A generation ran past a stop string that its client had not read yet, and then failed. The client read up to the stop string and paid nothing.
- **Cause:** A failure releases the reservation, but a reader got the buffered tokens before the error.
- **Fix:** After such a failure, a reader gets the error first. A gateway that shuts down keeps its reservations, and still delivers the buffered tokens.
- **Cost:** That client gets an error instead of its answer. Tokens that the HTTP server has already taken are still written.
- **Test:** `withhold_unread_tokens_only_if_their_reservation_is_released` in `node/src/serving/generations.rs`.
