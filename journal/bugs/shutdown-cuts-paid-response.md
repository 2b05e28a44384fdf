# A stopping gateway charged for a response that it had cut

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** After SIGTERM, a client got 5.4 MB of a 14 MB JSON body, and paid for 50 of its 128 choices.
- **Cause:** Each choice of a plain response was settled once it was written, and the gateway closes its connections 1 s
  after the signal.
- **Fix:** The choices of a plain response are settled together when its body ends. An answer that the shutdown ends is free.
- **Cost:** A plain response holds the slots and funds of all its choices until its last byte.
- **Attempts:** Waiting for the response was rejected, because a slow client could then delay the shutdown without bound.
- **Test:** `plain_response_that_shutdown_cuts_is_free` in `gateway/tests/delivery.rs`.
