# A member kept a certificate that a recovery had invalidated

**Found by** the simulator's default seed 984, after a change to deletions had shifted its schedule.

**Symptom.** After a recovery, peers refused one available replica's certificate ("the assignment lacks a majority of voters"), sent it no tensors, and no step was saved.

**Cause.** The replica had been certified by a voter set that only the abandoned history contained. The recovered chain had other voters at that index. A process verified its own
certificate once, so only a restart would have replaced it.

**Fix.** A member remembers the voter set that has signed its certificate. If its ledger's chain no longer has that set, it drops the certificate, takes no work, and requests a new one.

**Test.** `founders::member_replaces_a_certificate_whose_voter_set_a_recovery_has_abandoned`.
