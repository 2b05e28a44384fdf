# Grammar workers and long choices were outside `--max-memory`

- **Found by:** the project itself, as a recorded limit.
- **Symptom:** With four costly schemas, a gateway and its workers took 620 MB under `--max-memory 225MB`.
- **Cause:** The workers had fixed limits, and only the number of requests bounded the tokens of unfinished answers.
- **Fix:** Each gets a minimum, and an eighth of the memory that the node does not require. That sets the number of workers and the limit of each. A request
  reserves the memory of its longest answers before it starts, and one account can take three quarters. Failing an answer at the limit would have made it free.
- **Cost:** `--http` needs at least 63 MB more. A tight gateway has one worker, refuses large schemas, and admits fewer requests without `max_tokens`.
- **Open:** QUIC's buffers are bounded for each stream, and not in total. Training fills them only with tensors and sums that the model counts, but a member
  can fill them on purpose. A shared window would let tensors block control messages. This has no test.
- **Tests:** `test_grammar_workers_and_long_choices_stay_within_max_memory` and `reservations_stay_within_the_limit_and_leave_memory_to_other_accounts`.
