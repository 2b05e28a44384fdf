# A stored answer could not be replayed after the context changed

- **Found by:** Independent testing of 61933e7 (clients, and the record of requests).
- **Symptom:** After `model.sequence_length` was raised, every retry of a paid chat without `max_tokens` got a 503.
- **Cause:** The replay derived its default limit from the present context, and expected more tokens than were stored.
- **Fix:** A stored or running answer carries its own limit. A request that no longer fitted a lowered context still got
  its 400 first, which independent testing of f03709e found. The gateway now omits that check if it has the answer.
- **Test:** `test_stored_chat_is_replayed_after_the_context_changes` and
  `test_stored_answer_is_replayed_although_it_exceeds_the_context` in `tests/python/test_gateway_limits.py`.
