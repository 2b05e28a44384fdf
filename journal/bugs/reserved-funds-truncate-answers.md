# Funds that were only reserved ended an answer

- **Found by:** an independent tester of the clients.
- **Symptom:** One of 16 choices ended with `length` after 256 tokens, although the account kept three quarters of its balance.
- **Cause:** A stopped choice kept its whole reservation until the response was written, and the first extension that free funds did not cover was final.
- **Fix:** While reservations hold over half of an account's funds, a stopped answer reduces its own to its length. An answer that lacks funds waits at its limit, and ends
  only once no other reservation can release any. The ledger marks the reservations of stopped and of waiting answers as used up, so that answers at different
  gateways never wait for each other. A waiting answer gives up its caches after a third of `serving.progress_timeout`, since the others may need that memory to finish.
- **A gap in that fix:** A stopped choice that shared its hold with another attempt counted as used up, but released nothing, so a second tester's retry was still cut. After each lease
  command, the ledger now reduces every hold whose attempts are all used up to the longest of them (`retry_gets_the_funds_that_its_stopped_choices_share_with_another_attempt`).
- **Rejected:** Waiting alone, because a response without `stream` is charged only after its last choice. A fixed timeout, because another answer can take minutes.
- **Cost:** An account near the end of its funds causes up to one more lease update for each answer. The wait counts as progress while the ledger commits. Drafted
  tokens beyond a stop string stay reserved until the charge.
- **Tests:** `answer_gets_the_funds_that_stopped_answers_have_not_used`, `answer_waits_for_the_funds_of_a_lost_gateway`,
  `answers_that_wait_for_each_others_funds_end_with_exactly_those`, and the ledger's property `never_exceed_quota_or_balance`.
