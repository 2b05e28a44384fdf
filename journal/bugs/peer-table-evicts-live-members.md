# Departed members displaced the addresses of live ones

**Found by:** Independent testing of 61933e7 (stress).

**Symptom:** Above 16,384 identities, a third of the joiners could not dial running replicas and were quarantined.

**Cause:** Every identity that was ever admitted entered the transport's bounded table, which evicted entries that had
not been used yet.

**Fix:** A node announces the active and waiting members and the 4,096 absent ones that registered last, withdraws the
others, and announces a member again when it returns. The table evicts entries without addresses first. The
reproduction needs over 25 minutes and was not repeated.

**Test:** The scripted `large_ledgers::departed_members_leave_room_for_the_addresses_of_active_ones`, on a generated
ledger.
