# A leaving gateway's own eviction deleted its pending charges

- **Found by:** independent testing of 33e58c5 (clients).
- **Symptom:** A gateway got SIGINT in a partition that had expired its lease. After the partition it exited with 0, and up to two thirds
  of 1,536 delivered choices were free.
- **Cause:** It [waited for its charges](departure-drops-charges.md) only before its exit. The coordinator evicted it at once, and the ledger deletes
  an evicted gateway's expired reservations.
- **Fix:** A gateway reports its departure only while it has no pending charge.
- **Rejected:** Keeping the expired reservations of evicted gateways. Those of every gateway that never returns would stay in the ledger.
- **Cost:** The handover starts after the last charge has committed.
- **Test:** `serving::settlements::leaving_gateway_charges_after_expiry_of_its_lease`. `leaving_gateway_exits_only_after_its_charges` waited for the
  eviction that this fix prevents. Its first replacement was [less strict](departure-drops-charges.md), which two tests now correct.
