# The last answers of a gateway that a copy replaces are free (open)

- **Found by:** independent testing of 17a57dc (stored charges).
- **Symptom:** A copy of a gateway's directory started while the original served 60 clients on links of 80 ms. In three rounds, 19, 24 and 14
  complete answers were not charged. A gateway that was stopped first lost none of 687.
- **Cause, from reading:** Once the copy has registered, the ledger refuses the old process's lease updates. That process delivers answers until it
  learns of the registration. The copy's `charges.log` predates them, and its first lease update releases their reservations.
- **Why it stays:** Neither repair was built.

| Repair | Obstacle |
| --- | --- |
| Accept settlements from the replaced process | It changes a ledger rule, and a replaced process must then keep proposing. The ledger must also keep that process's reservations, although after a crash nobody settles them |
| Let the copy fetch the charges before its first lease update | It needs a new message between two processes of one identity, and a timeout that delays every restart after a crash |

- **Test:** `serving::settlements::known_issue_delivered_answer_is_charged_after_a_copy_replaces_the_gateway`, which is expected to fail. It runs one process
  at a time, so it shows the copy's release of the reservation, but not the refusal of the old process's update.
