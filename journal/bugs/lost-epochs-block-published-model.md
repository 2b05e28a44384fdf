# Restarts in one stage block a published model for 30 s (open)

- **Found by:** an independent tester of answers.
- **Symptom:** With every replica available again, a request for one token waits 30 s and gets a 503.
- **Cause:** Two interrupted answers hold both pins of the model, so new requests get a lost epoch. `Gateway::handle_failure` ends
  such answers only for the default model.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_published_model_answers_after_a_restart_of_one_stage`.
