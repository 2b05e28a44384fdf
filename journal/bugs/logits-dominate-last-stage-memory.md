# Logits dominated the memory of a last stage on a CPU

- **Symptom:** With a vocabulary of 128,000, a last stage of 4.1M parameters took 2.36 GB for 2,048 tokens.
- **Cause:** The weight tape kept the gradients of all logits until the head's gradient was summed.
- **Fix:** A microbatch with more rows than a chunk plus the head's width computes its logits in chunks, and its tape
  keeps the head's gradient instead. The peak is now 0.34 GB.
- **Rejected:** Recomputing the logits when the tape is summed keeps every bit of the sum, but adds a third to the
  head's operations.
- **Test:** `chunked_loss_bounds_the_logits_and_keeps_the_gradients`.
