# Partly read responses were free

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** A client read 47 complete choices of a 7 MB plain response, disconnected and paid nothing. A stream could
  go uncharged in the same way.
- **Cause:** Tokens counted as written only at hyper's next flush. A plain response was one frame, and hyper refills its
  buffer from a stream before it is empty, so a slow reader can prevent any flush.
- **Fix:** A body yields a frame only after the previous one is flushed, and each write records the tokens whose bytes
  it has passed. A choice's text precedes its `logprobs`. A streamed token counts with the end of its chunk, or with its
  text if the chunk holds prompt scores. The cost is one write for each chunk or choice, and a client that abandons a
  plain response now pays for the part in the gateway's socket buffer. Charging a whole response at its first byte was
  rejected as an overcharge. One frame for each choice alone would still give away the partly written one.
- **Test:** `partly_read_*` in `crates/gateway/tests/delivery.rs` compare the outcome with every byte that the client
  can read.
