# An exit without a handover dropped charges that were still on their way

- **Found by:** the trace of an intermittent test (the delayed write), and independent testing of d1cc991 (the replaced gateway).
- **Symptom:** After a second signal, a partitioned gateway exited without its charges if their write took more than 2 s. A gateway that a copy had replaced exited with 0
  at a second signal, or 30 s after the first, while it was still sending its last charges to the voters.
- **Cause:** The write shares one queue with snapshots and is repeated after a failure, so 2 s do not bound it. An event loop that had ended was taken for a finished
  departure, although a replaced or removed gateway sends its charges after that.
- **Fix:** A gateway waits up to 30 s for the write, or for the result of its node if the event loop has ended, and exits with that result. After 2 s it reports the
  wait, and another signal ends it with exit code 1.
- **Cost:** On a full disk, a gateway with uncommitted charges exits 30 s instead of 2 s after a second signal or the handover's timeout. The service's `TimeoutStopSec` is 75 instead of 45.
- **Test:** `stored_charges::second_signal_waits_for_a_delayed_write_of_charges`, `second_signal_waits_for_the_last_charges_of_a_replaced_gateway` and
  `third_signal_ends_the_wait_for_a_write_of_charges`.
- **Changed test:** `billing::gateway_stores_its_charges_before_a_second_signal_ends_it` compared the counts as soon as no reservation remained. By reading, a restart that takes
  more than 15 s lets the lease expire before the charges commit. It now also waits for the charges, and keeps its assertion.
- **Failed attempt:** A test that blocked `charges.log` under load, and signalled at once, failed in 1 of 2 runs. By reading, nothing made it wait for a charge that was newer than the
  last successful write, and without one the gateway rightly exits at once. The new tests create such a charge and observe it before they signal.
