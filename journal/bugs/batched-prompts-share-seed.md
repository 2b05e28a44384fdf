# The prompts of one request shared their random numbers

- **Found by:** An independent tester of clients.
- **Symptom:** Without `seed`, eight equal prompts got one answer eight times.
- **Cause:** Each prompt's choices started at the request's one random seed.
- **Fix:** Without `seed`, a choice's seed depends on its index in the request.
- **Cost:** None.
- **Test:** `prompts_of_one_request_share_a_seed_only_if_it_has_one` in `crates/gateway/tests/api.rs`.
