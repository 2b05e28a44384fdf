# The last answers of a removed gateway are free (open)

- **Found by:** independent testing of 33e58c5 (clients).
- **Symptom:** A gateway with 60 clients on links of 80 ms was removed. In two of three rounds, 17 of 358 and 24 of 307 complete answers were not charged.
- **Cause:** A gateway serves until the entry that removes it, and exits at that entry. The answers of its last commit latency are
  delivered and not settled. A gateway that is stopped first loses none.
- **Why it stays:** Neither repair was built.

| Repair | Obstacle |
| --- | --- |
| Accept settlements after the removal | A removal is the answer to a stolen or dishonest gateway, which could then still charge its reservations in full |
| Withhold the removal until the gateway has no reservation | Under load it always has one. It needs a new message that makes it stop serving first, and a timeout for a gateway that ignores it |

- **Test:** `serving::settlements::known_issue_delivered_answer_is_charged_after_removal_of_gateway`, which is expected to fail.
- **Independent check:** Another model ran the test, which charges 0 of 60 tokens, and found that the bug is fixable.
  The first obstacle adds no exposure, because a dishonest gateway can charge the same reservations in full until its
  removal commits. The ledger could keep them without their funds, and accept one signed settlement for each from the
  exiting process. The test blocks lease updates for 12 s, so the second repair would pass it only with a longer
  timeout.
