# An answer ended with `length` although the balance covered it (partly open)

- **Found by:** an independent tester of the clients.
- **Symptom:** A deposit was confirmed at token 210, and the answer still ended after 380 of 500. Another answer, whose prompt came from a prefix cache, ended after 275 and left half of the balance.
- **Cause:** The first extension that the funds did not cover was final, although it comes up to 383 tokens before the last funded one. And a reservation holds a cached prompt at
  its full price until the charge.
- **Fix:** Only a refusal at the last funded token is final. Before that, the gateway asks again once its ledger has free funds.
- **Cost:** An answer that does run out of funds waits for one more commit before its last token.
- **Open:** The cached prompt. An answer can lose its cache hit after the reservation, so a lease update would have to report the hit later, which changes the ledger's commands.
- **Tests:** `deposit_after_a_partial_extension_lengthens_the_answer`, and `known_issue_answer_to_a_cached_prompt_uses_the_whole_balance`.
