# The longest eviction timeout overflowed on the coordinator

- **Found by:** a lead from independent testing of 61933e7.
- **Cause:** The coordinator added its timeout margin to `membership.eviction_timeout`, which has no upper bound.
- **Fix:** The sum saturates, since d740897. It costs nothing.
- **Test:** The scripted `control_timing::coordinator_with_a_timeout_margin_survives_the_longest_eviction_timeout`.
