# A failover waits for timeouts that slow disks have extended

- **Found by:** earlier measurements of 24 to 39 s after slow disks.
- **Cause:** A validator waited as long for a crashed proposer as for a slow one, and the [extension](../adaptive-timeouts.md) outlasts an overload by minutes.
- **Fix:** A slow proposer still acknowledges packets. While the timeouts are extended, a validator probes a late one, and keeps only an eighth of the
  extension if the transport reports that it has become unreachable. In the test, a failover takes 4.2 s instead of 17.8. It has not run on real processes.
- **Remaining:** A hung process whose transport still answers, and a second absent proposer, get the whole timeout. Disks that are still slow delay the
  failover's own blocks.
- **Test:** `failover_after_slow_disks_does_not_wait_for_the_extended_timeouts`.
