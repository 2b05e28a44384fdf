# Free replays had no limit and copied their answer

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** 200 unread retries of one paid request took 1 GiB of a gateway's memory.
- **Cause:** A replay bypassed admission, and cloned all its tokens into a channel.
- **Fix:** Attempts read shared tokens, and each choice of a retry holds a slot of the gateway's capacity. The same load
  now gets 12 answers and 188 refusals, and takes 15 MiB (one run). A retry can therefore get a 429.
- **Test:** `test_replays_count_toward_the_request_limit` in `tests/python/test_gateway_limits.py`, and
  `admit_all_choices_or_none_and_count_replays`.
