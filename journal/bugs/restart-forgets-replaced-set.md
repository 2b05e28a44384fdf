# A restarted node confirmed without the replaced replica set

- **Found by:** independent testing of 61933e7 (durability).
- **Symptom:** Three of five voters evicted the other two. One restarted and printed `Committed` for a deposit, which
  one old disk and the two evicted voters then lost. Conversely, a replica that had never confirmed anything still
  required a set from long ago, so `submit` reported an unknown outcome.
- **Cause:** Each process kept one previous set in memory. A restart or a second change dropped it, and only that
  process's own confirmation retired it.
- **Fix:** The ledger records every unretired set, and the coordinator retires them with an entry once it has confirmed
  the change. Confirmations and fork surveys share one predicate. It costs one small entry per change and one more copy
  of each set in a snapshot.
- **Test:** `restarted_node_needs_the_quorum_of_a_replaced_set` and
  `replica_that_has_confirmed_nothing_before_needs_no_retired_set` in `simulator/tests/scripted/confirmation.rs`.
