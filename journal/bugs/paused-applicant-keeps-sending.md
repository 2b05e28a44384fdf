# A paused applicant kept polling its contacts

**Found by** an independent tester of a collective's life cycle.

**Symptom.** After `pause`, one contact received 46 datagrams in 30 s.

**Cause.** `wait_in_standby` ran the application to its end before it looked at the pause.

**Fix.** A pause closes the applicant's connections, and it applies again afterward.

**Cost.** The contacts drop an undecided application after a pause of 14 days, as they do for a stopped node.

**Test.** `applications::paused_applicant_closes_its_socket_and_applies_again_later`.
