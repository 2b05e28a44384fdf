# An identity draws a second stage after a recovery has given up its admission (open)

- **Found by:** reading the code at 4e6d519, and reproduced in the simulator.
- **Symptom:** The majority side of a partition certifies a joiner and is then lost. The founders recover from the other side, after the
  warning. The joiner applies again with its invitation and an empty directory, and is certified for another stage.
- **Cause:** The survivors' ledgers and pledge records are the same whether that invitation was spent or not, as for
  [any entry that only silent nodes have](recovery-from-minorities.md). They must admit it in the second case.

| Repair | Obstacle |
| --- | --- |
| The new voters collect the witnesses' pledge records | No survivor has received the pledge |
| A certificate waits for the confirmation of its admission | The lost side confirms it |
| The stage is a function of the identity | An applicant could then choose its stage by generating keys. With a secret in the function, the draw could still not follow stage sizes or machine capacities |
| A recovery invalidates all earlier invitations | The founders cannot tell either who has spent one, so a new invitation gives the same identity a second draw |
| The applicant presents its certificate | One that wants two stages withholds it |

None was built.

- **Test:** `known_issues::known_issue_identity_keeps_its_stage_after_a_recovery_without_its_admission`, which is expected to fail.
