# A gateway that left gave away its last complete answers

**Found by** independent testing of 61933e7, the clients.

**Symptom.** After SIGTERM under load, 6 to 14 answers were never charged.

**Cause.** The HTTP server ran until the event loop had ended, so nothing proposed the last settlements. Only `local` settled first.

**Fix.** A node stops its HTTP server and commits its charges, for at most 2 s, before it leaves. **Cost:** its dashboard is gone during the handover.

**Test.** `billing::gateway_that_leaves_charges_every_complete_answer`.
