# The dashboard misled volunteers who looked for their node

**Found by** an independent tester of the dashboard.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Without an API key, a public key gave "0 identities match" and the false "No credit is listed" | The page searched among pseudonyms | It says why, and names three ways to the answer. The key's field is also on a page without the prompt form |
| A paused node was "offline", with the advice to start it | The ledger records a pause as a departure | "Offline or paused", with the command for each |
| A refused API key gave no reason, and stayed refused | The page remembered it for good | It shows the reason, and retries every 10 s |
| An accepted key lost the selected member | The selection was a pseudonym | The node resolves it for a request with a key |

A search by public key without an API key was rejected. It would tell anyone the stage of a known volunteer, which the [pseudonyms](dashboard-publishes-identities.md) prevent.

**Tests.** `test_search_for_a_public_key_explains_the_pseudonyms`, `test_refused_key_has_a_reason_and_an_accepted_one_keeps_the_selection`,
`test_prompt_form_needs_a_serving_node` and `test_volunteer_loses_its_network_and_returns`.

## Smaller faults

| Symptom | Fix | Test |
| --- | --- | --- |
| The first point of the throughput was nearly twice the rate, because overlapped steps are saved in bursts | The curve begins once it has a full window of 10 s | `burst_of_the_first_saves_is_no_point_of_the_throughput` |
| A divergence appeared twice, with literal backticks | The activity does not repeat a wait reason, and commands are code | `test_wait_reason_appears_once_with_its_command_as_code` |
| A phone cut off the Share column | A narrower table leaves room for a scroll bar | `test_credit_table_fits_beside_a_scroll_bar` |
| The share fell at a pause without an explanation | The panel says what it depends on | None |
