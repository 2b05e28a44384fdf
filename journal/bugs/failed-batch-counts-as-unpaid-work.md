# After the cluster failed a batch, its account got 429 for minutes

**Found by:** Independent testing of the bound on unpaid work (serving). No release has the bug.

**Symptom:** An outage failed a new account's request with 64 prompts. Its next request was refused for 265 s.

**Cause:** The first choice that failed ended the HTTP request. The others ended as cancelled with no delivered token,
and `Finish` could not tell a failure from a cancellation.

**Fix:** An error status gives every choice `Outcome::Failed`. A generation all of whose attempts have failed ends with
`ServingRequest::Abort`, which counts nothing. One cancelled attempt makes it count, so that a refused retry cannot
exempt cancelled work.

**Tests:** `error_status_fails_all_choices` in the gateway, and
`serving::charges::exclude_aborted_choices_from_unpaid_work`.
