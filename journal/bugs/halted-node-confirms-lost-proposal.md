# A halted node reported a lost top-up as "already executed"

- **Found by:** an independent tester of the core.
- **Symptom:** A minority recovered with `--accept-loss`, and the majority halted because it had saved since. A top-up that only the majority had was
  "already executed" when repeated through one of its nodes. A key that only the majority had revoked stayed valid.
- **Cause:** The command believed the ledger of a halted node. Such a node also computes no lost proposals, and proposes nothing.
- **Fix:** A command that finds its ID executed before it has submitted anything reads the node's activity. If that node is halted, the command fails and
  says where to repeat it. A pending record stays. Restarts are exempt: a tester of this fix found that the record of an interrupted recovery
  otherwise made every equal recovery through that node fail.
- **Open:** The revocation is repeated only once the halted members follow a second recovery. They have no ledger of the running generation against which to
  check a claim, and no route to its coordinator, so a fix needs a new message. It was not attempted.
- **Tests:** `forks::founders_choose_the_history_that_has_continued_after_a_recovery` in the cluster tests, and the scripted
  `known_issue_halted_member_repeats_its_lost_revocation`.
