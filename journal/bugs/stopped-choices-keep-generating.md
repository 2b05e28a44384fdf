# Choices kept generating after their stop string

- **Found by:** Reading of 61933e7, after independent testing.
- **Symptom:** In a plain request, a choice that had matched `stop` was computed, unpaid, until its limit or the
  response.
- **Cause:** Only the settlement ended a generation, and it follows the response.
- **Fix:** A match sends `ServingRequest::Stop`, which frees the caches and keeps the reservation.
- **Test:** `choice_that_matches_a_stop_string_is_stopped_while_others_continue` in `crates/gateway/tests/failures.rs`,
  and `charge_stopped_answer_without_computing_further_tokens`.
