# An outage of the ledger made live gateways' answers free

- **Found by:** independent testing of f03709e (the record of requests).
- **Symptom:** After stage 0 had lacked a majority for over 40 s, complete answers that had been delivered were never charged.
- **Cause:** A lease aged by the clock, although no gateway could renew it. After the outage, one gateway's expiry raced
  with the other's settlement for the same lease number.
- **Fix:** A lease ages only at commits, by at most 5 s each. While another lease is held and nothing commits for 5 s, a
  gateway proposes an empty update. From protocol version 35, [an expired reservation can still be settled](charge-lost-with-gateway.md).
- **Cost:** In an otherwise idle ledger, each gateway adds up to one entry in 5 s while another holds a lease.
- **Attempts:** Restarting the age after each gap was rejected, because a ledger with slow commits would never expire a lease.
- **Test:** `serving::settlements::keep_lease_while_consensus_is_stopped`.
