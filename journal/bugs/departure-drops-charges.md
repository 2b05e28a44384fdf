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
