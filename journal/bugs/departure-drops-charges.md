# A gateway that left gave away its last complete answers

**Found by** independent testing of 61933e7, the clients.

**Symptom.** After SIGTERM under load, 6 to 14 answers were never charged.

**Cause.** The HTTP server ran until the event loop had ended, so nothing proposed the last settlements. Only `local` settled first.

**Fix.** A node stops its HTTP server and commits its charges, for at most 2 s, before it leaves. **Cost:** its dashboard is gone during the handover.

**Test.** `billing::gateway_that_leaves_charges_every_complete_answer`.

**A remainder**, from independent testing of f03709e and cb327ef: the node waited for one lease update, which holds 512 settlements, and `local` lost 24 to 59
answers at Ctrl-C. A barrier now waits for the settlements of all earlier requests, and each full update restarts the 2 s. Reading also
showed that the HTTP server's runtime could drop a task before it had passed on its charge, so the task's destructor does that. The tests are
`serving::settlements::complete_barrier_after_more_charges_than_one_update_holds` and `send_charge_of_generation_whose_runtime_stops_first`.

**A second remainder**, from independent testing of 62b3678: after a ledger outage of more than 2 s, the departure raced with the lease update, and in 7 of 27 rounds
the gateway exited with 0 and its charges were lost. Uncommitted charges now delay the exit like any other handover, and after 30 s the node exits with 1 and that
reason. The test is `serving::settlements::leaving_gateway_exits_only_after_its_charges`.

**A third remainder**, from independent testing of 17a57dc: a second signal ended the process before the next write of `charges.log`. In a partition, the restart
charged 1 to 8 of 16 complete choices in 4 of 5 rounds. An exit without a handover now waits for that write. Reading also showed that this exit did
not wait for the HTTP thread's last charges if the first signal was already joining that thread; every caller now does. **Cost:** a second signal takes up to 1 s for the
HTTP server and usually 300 ms for the write, or 2 s and a warning on a full disk. The tests are `billing::gateway_stores_its_charges_before_a_second_signal_ends_it`
and `serving::settlements::report_unstored_charges_until_their_write_has_succeeded`.

**A weakened test**, from an independent check of e2c75f6: [that fix](eviction-drops-charges-of-leaver.md) keeps a gateway with a pending charge a replica, and
`leaving_gateway_exits_only_after_its_charges` stopped waiting for the eviction. It then no longer showed that a charge delays the exit of an evicted gateway.
It now asserts that the gateway remains a replica. The evicted state is still reachable if an answer ends after the
gateway has reported its departure. `serving::settlements::evicted_leaver_exits_only_after_its_charges` covers that with the original assertions, for 10 s instead of 3 s.
