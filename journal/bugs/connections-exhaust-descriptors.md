# Idle connections used up a node's file descriptors

- **Found by:** Independent testing of 61933e7 (clients).
- **Symptom:** With `RLIMIT_NOFILE` at 4,096, idle connections to two gateways stopped training.
- **Cause:** The connection limit ignored the descriptor limit.
- **Fix:** The gateway lowers its limits so that 1,024 descriptors, or half of a lower limit, remain. At 4,096 it holds
  2,816 connections.
  A first fix read the limit only at the start, and failed when `prlimit` lowered it later; each accept now reads it.
- **Test:** `test_idle_connections_leave_descriptors_to_the_node` in `tests/python/test_gateway_limits.py`.
