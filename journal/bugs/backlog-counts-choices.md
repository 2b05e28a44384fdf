# A batch client with three concurrent requests got a 429

- **Found by:** an independent tester of the API.
- **Symptom:** Three concurrent scoring requests of 128 prompts each, on links of 10 Mbit/s. After 90 s, two thirds of the attempts were refused for the account's backlog.
- **Cause:** The backlog's minimum of 64 requests counted choices.
- **Fix:** A refusal also needs more than 64 waiting requests.
- **Test:** `few_concurrent_requests_with_many_choices_are_never_refused`.
